# Gathering writes, and the JVM's own share

**The problem.** A write to a TLS socket costs about 17 µs whatever its size, so a server's limit is set by the number of its writes. Each stream waited after a write for a time that followed the number of *streams*, up to 50 ms.
That held readers back on a quiet server, and gathered too little on a busy one. A quarter of the processor went to the JVM itself, and a gateway of 512 MiB could not serve a venue of two million events.

**Unless it says otherwise, each figure here is a single run on a virtual AMD EPYC whose cores other work shared, at loads of 30 to 130 on 32.** Processor time and bytes bear that fairly well, and waits do not.

## The roofline

With 15,000 readers in 1,000 rooms, of which the nth has an nth of the first's members, a message has 445 readers. If a reader's first news is held for `g`, and her room has `r` messages a second, she takes `1 / (g + 1/r)` writes a second.

| Messages a second | Deliveries a second | Cores, at a write for each | Writes with `g` = 50 ms | Cores for those |
| --- | --- | --- | --- | --- |
| 1,000 | 445,000 | 7.6 | 102,000 | 1.7 |
| 2,000 | 890,000 | 15 | 128,000 | 2.2 |
| 4,000 | 1,780,000 | 30 | 154,000 | 2.6 |

A write took about 22 µs in a profile, 60% of it in the kernel and 15% in BoringSSL. So that path has little left to give.
The other bound is the node's one thread, which drafts, stores and publishes each message. It took 250 µs for one at 2,000 a second, with a seventh of that in signatures that other cores take when they are free. So it ends near 4,000 to 5,000 a second, and its profile is flat.

## When to write

| | Writes of a reader, where `r` = 1/`g` | |
| --- | --- | --- |
| A gap after each write, as before | 0.73 / `g` | A timer for each stream |
| All that are due, every `g` | 0.63 / `g` | Bursts |
| **Hold the first news for `g`** | 0.5 / `g` | One queue and one timer for each loop. Built |

`g` is 160 ms times the share of its time that the loop spends writing, less 4%. That share is averaged over a second. A loop with under about 2,000 writes a second holds nothing, however many streams it has, and one that would be saturated settles near 55 ms.

- At first the share was taken by the clock alone. On one core a pause of the collector then counted as load, and held writes that had nothing to gather. A write now counts for 30 µs at most.
- An announcement put all heartbeats in step, so that they came as one burst each second. Each stream's are now early by up to a tenth.

### What it costs other clients

A hold also delays readers who have little to gather. These are against `7a7a5428`, in turn, on two shared cores.

| | Before: p50, p99 in ms; cores | After |
| --- | --- | --- |
| 2,000 readers of the plain stream, 100 a second, seed 1 | 30, 95; 1.05 | **49, 165**; 1.00 |
| The same, seed 2 | 51, 169; 1.40 | 58, 164; 1.52 |
| 1,500 stock clients, 50 a second | 32, 153; 1.04 | 33, 132; 0.79 |

So the plain stream's median may be 10 to 20 ms later at such a load. [A second lane](gathering-writes-prompt-lane.patch) writes at once to a stream that has been silent for two holds.
It gave 46 and 164 ms on the first seed, and 56 and 161 on the second, which is no gain that this machine could show. Most deliveries are in busy rooms, which it holds as before. It is left out.

## The collector

5,000 readers, 1,000 messages a second, four cores, rows and gathering in all but the first.

| | Deliveries a core-second | |
| --- | --- | --- |
| Before | 56,000 | Two fifths of the sends were refused |
| G1 as it was | 74,000 | Refining cards took 0.43 of a core |
| **G1, leaving its cards to the pauses** | 99,000 | 0.02 of a core. Pauses of about 40 ms, where they were 25, and half as many |
| G1 with fixed zones of refinement | 100,000 | Those options are gone from later JDKs |
| The parallel collector, with a heap of 1 GiB | 111,000 | A full collection stops every stream, and a page leaves a host that is silent for 1.6 s. None came in that run |
| NATS 2.9, on three cores | 70,000 | |

Every write dirties the same dozen cards of its connection's objects, which G1 cleaned again and again.
`GCTimeRatio=99` was tried, in the hope of a larger young generation and so rarer pauses. The heap grew to 7.6 GB for 150 MB that were live, and the pauses came as often. It is left out.

## Beside the limits

With all of the above, 5,000 readers and four shared cores, of which the server got about two. The generator itself was up to 0.1 s late, so the waits are upper bounds.

| Messages a second | Deliveries a core-second | Wire bytes | p50, p99, ms | Refused |
| --- | --- | --- | --- | --- |
| 300 | 42,000 | 244 | 55, 146 | None |
| 1,000 | 102,000 | 207 | 100, 373 | None |
| 2,000 | 175,000 | 193 | 273, 1,030 | None |
| 4,000 | 217,000 | 190 | 3,333, 11,688 | None |
| NATS at 1,000, in the minute before | 61,000 | 211 | 13, 66 | |

That is 1.7 times NATS, where the aim was twice. Eight quiet cores with 15,000 readers have not been run.
At 4,000 a second the waits are those of senders whose messages queue behind their own last, while each turn of the node stays too short for the `LoadShedder`.

## A shorter hold

15,000 readers on eight quiet cores miss their p99 of 100 ms at 2,000 messages a second. [A hold of 120 ms](gathering-writes-shorter-hold.patch) in place of 160 was run in turn with it, on three seeds.

| | 160 ms | 120 ms |
| --- | --- | --- |
| p99 at 2,000 a second, ms | 210, 189, 260 | 202, 92, 105 |
| Thousand deliveries a core-second | 166, 163, 162 | 148, 156, 153 |
| p99 at 4,000 a second, ms | 465, 213, 175 | 999, 1,062, 224 |

It costs 6% more, and was worse where the server is nearly full, so it is left out. The p99s near 200 ms at 2,000 a second come with worst waits of 0.4 to 0.6 s, which no hold explains. In a stage without those, 160 ms gave 94 to 106 ms. Their cause was not traced.
On quiet cores, Harbor made 87,000 deliveries a core-second and NATS 55,000, on two seeds. That is 1.6 times.

## One core and 512 MiB

Two million events, 22,000 people, 2,000 browsers. 220 MB of the heap's 256 were live, and 134 of those were the indexes of the store and of sync, at 70 bytes for each event.

| | |
| --- | --- |
| The serial collector, as it was | Its old generation had 170 MB, so every collection was a full one. The first syncs had not ended after a minute |
| G1 | It marked without a break, and took 38% of the core. The first syncs took 38 s |
| **Serial, with a tenth for the young, 55% of the memory, and 15 MB less of indexes** | First syncs in 16 to 19 s, and up to 469 MiB resident. A full collection of 0.3 to 0.6 s every two minutes |

In stages of three minutes at 50 a second, the p99 was 331, 1,255, 195, 126 and 91 ms, on 0.72, 0.48, 0.44, 0.45 and 0.45 of the core. Every reader got every message once and in order. An hour was not run. In the second, some 60 threads of other programs shared the eight cores that it was among.
The first has the compiler, and a pass over the whole history that looks for files. The check of the store's rows, which reads them all every four minutes, makes two fifths of the garbage for good.

## Smaller things

These were not timed apart.

- The monitor copied the set of all unsent events twice a second, which was 30% of the node's samples on a server with no neighbour.
- Each commit wrote every order mark that had not been synced yet, and those grow with the unsent events. That was 2% of the node's samples after half a minute.
- A draft took two turns of the node, and its answer was built on the node's thread.

## The storm's calm stage

`bench storm` gave its 5,750 browsers 33 s to arrive, and the stages' talk was due from then on, whether or not they had. With only three phones beside them, they took 30 s, while none of the home server's own threads was near a full core.
A share sends nothing until all its people are reading, so any overrun was counted as waits in the calm stage, for browsers and phones alike. In that run, which was in time, the calm p99 was 0.38 s.
The stages now begin 2 s after the last first sync, on a server that is as cold as before, and an arrival that takes longer than before is a miss of its own. So calm stages from before this change cannot be compared with later ones. `bench venue` keeps its timetable, since its shares cannot be told anything.

On a quiet machine at `85f4c232`, with the whole storm, all nodes agreed. These are the p99 of talk to phones, in seconds.

| Seed | Calm | The joins | After them | A gateway dies |
| --- | --- | --- | --- | --- |
| The limit | 0.5 | 1 | 1 | 4 |
| 401 | **1.01** | 0.84 | 0.22 | 2.4 |
| 402 | 0.21 | **1.04** | 0.21 | 2.8 |
| 403 | 0.32 | **1.21** | 0.22 | 3.3 |

The three misses were not traced.

## What is left

- For a minute or two after a start, the optimising compiler takes a quarter of a busy server, and two fifths of a single core.
- A message makes 145 kB of garbage, in many small parts.
- Sync and the store each keep their own index of hints.
