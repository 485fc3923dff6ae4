# Figures of earlier builds

The manual gives only figures of the present design. This is its page on performance as it stood at `c781015e`, with the commit or the entry of each figure.

Each figure names its commit or its entry in the journal, and comes with the command that repeats it. A miss is in bold.
All are of unsealed frames: [sealing](../docs/links.md#sealed-frames) adds 8 bytes to each frame on a radio. No figure is from a real phone or radio.

## The scenarios

    scripts/table overnight late-arrival doors-open real-phones keynote-hall --seeds 7201..7203

These are the hardest scenarios, simulated on seeds that the build does not check. Nodes [take time to start and to answer](../docs/scenarios.md#the-simulated-mode), and phones start with only their own rooms.
A figure is the median seed (and the worst). Each row was measured as its mechanism was finished, before the others were merged with it, and its entry has the runs. No message was lost.

| Scenario | Figure | Seeds | Result | Limit | Entry |
| --- | --- | --- | --- | --- | --- |
| `overnight` | The newest talk's p90 | 10 | 15.6 (16.6) s. On one seed the last phone took **136 s**, for 75 | 25 s | [Open doors](the-doors-open.md) |
| `late-arrival` | The same | 4 | 16.1 (16.8) s | 25 s | |
| `doors-open` | The same | 10 | 34.8 (42.7) s | 45 s | |
| `real-phones` | Catching up | 2 | 41.9 and 79.8 s | 90 s | |
| `keynote-hall` | Catching up | 10 | 15.1 (**46.5**) s, and **66 s** on a later seed | 45 s | [Bids](bidding-for-office.md) |
| | Airtime | 10 | 2.48 (**3.58**) | 3 | |
| The three of `uplink` | Catching up | 7 in all | 3.1 (10.5) s | 30 s | [The trunk](one-trunk.md) |
| | Mobile data, in floors | 7 in all | 1.8 to 1.9 | 2 | |

### The other scenarios

    scripts/table --seeds 9101..9103

These figures are from near `70df813c`, **in a kinder lab**: computing took no time, streams had no headers, and a phone could broadcast at 18 kbit/s. They have not been measured again on new seeds. [The journal](scenarios-on-new-seeds.md) has each run.
A name that ends in `-past` has 6,000 old messages in a room that no phone is in. In `keynote-narrow-slow` the phones are switched on 1.2 s apart, and the rush comes 50 s after the last.

| Scenario | p90, s | Catch-up, s | Airtime | Recent, s | Seeds that miss | Broken checks |
| --- | --- | --- | --- | --- | --- | --- |
| `keynote-narrow-slow` | 4.16 (4.20) | 47.3 (82.2) | 3.88 (6.18) |  | **3 of 3** | airtime; caught_up |
| `congress-wing` | 0.99 | 17.3 |  | 13.7 | **1 of 1** | latency |
| `hall` | 4.86 (5.19) | 14.4 (28.5) | 2.43 (3.18) |  | **1 of 3** | airtime |
| `changeover` | 5.66 (6.27) | 16.6 (42.2) | 1.48 (1.50) |  | 0 of 3 |  |
| `corridor` | 7.17 (7.45) |  | 4.83 (5.30) |  | 0 of 3 |  |
| `crowd` | 2.04 (2.05) | 6.3 (6.4) | 2.57 (2.58) |  | 0 of 3 |  |
| `crowd-both` | 2.05 (2.06) | 7.5 (8.8) | 2.59 (2.63) |  | 0 of 3 |  |
| `crowd-links` | 5.50 (5.96) | 8.8 (10.6) | 1.47 (1.50) |  | 0 of 3 |  |
| `crowd-quiet` | 2.42 (3.08) | 17.9 (19.4) | 2.74 (2.81) |  | 0 of 3 |  |
| `crowd-wifi` | 0.11 (0.11) | 2.1 (2.7) | 2.37 (2.39) |  | 0 of 3 |  |
| `custody` |  | 6.9 (9.4) |  |  | 0 of 3 |  |
| `faults` | 4.11 (6.09) |  |  |  | 0 of 3 |  |
| `forty` | 1.10 (1.10) |  | 1.44 (1.46) |  | 0 of 3 |  |
| `gateways` | 0.46 (0.48) | 5.7 (6.0) |  |  | 0 of 3 |  |
| `guest-wifi` | 0.35 (0.97) | 0.5 (0.8) |  |  | 0 of 3 |  |
| `hostile` | 2.78 (2.98) |  |  |  | 0 of 3 |  |
| `keynote` | 3.70 (3.75) | 9.5 (13.2) | 2.05 (2.13) |  | 0 of 3 |  |
| `keynote-narrow` | 3.81 (4.49) | 27.6 (27.9) | 2.15 (2.54) |  | 0 of 3 |  |
| `keynote-narrow-past` | 2.03 (4.13) | 29.5 (30.6) | 2.43 (2.46) |  | 0 of 3 |  |
| `keynote-past` | 3.83 (3.89) | 8.8 (9.7) | 2.22 (2.32) |  | 0 of 3 |  |
| `mule` |  | 229.7 (230.0) |  |  | 0 of 3 |  |
| `newcomers` | 2.07 (2.08) | 2.9 (10.2) |  |  | 0 of 3 |  |
| `packed` | 8.59 (8.74) | 67.0 (71.5) | 1.46 (1.49) |  | 0 of 3 |  |
| `pockets` | 4.23 (4.24) | 5.3 (6.4) | 1.72 (1.82) |  | 0 of 3 |  |
| `rejoin` | 2.07 (2.07) | 15.4 (22.5) | 3.84 (4.00) |  | 0 of 3 |  |
| `rejoin-bridge` | 2.96 (3.11) | 67.1 (77.0) |  |  | 0 of 3 |  |
| `room` | 2.10 (2.14) | 6.8 (8.7) | 1.81 (2.68) |  | 0 of 3 |  |
| `small-frames` | 3.38 (3.65) | 7.4 (7.7) | 3.30 (3.33) |  | 0 of 3 |  |
| `small-rooms` | 5.47 (6.49) | 3.0 (5.4) |  | 21.3 (32.2) | 0 of 3 |  |
| `tiny` | 3.39 (4.38) | 8.7 (12.3) |  |  | 0 of 3 |  |
| `wifi-filtered` | 0.41 (0.46) | 0.2 (1.1) | 1.79 (1.79) |  | 0 of 3 |  |
| `wifi-slow` | 0.17 (0.21) | 3.3 (3.4) | 2.63 (2.67) |  | 0 of 3 |  |
| `wrong-clocks` | 3.90 (4.04) |  |  |  | 0 of 3 |  |

### The summits

| On seed 1 | Commit | Result |
| --- | --- | --- |
| `summit-floor` | `3bb22fcd` | It kept every promise |
| `summit` | `3bb22fcd` | It kept every promise |
| `summit-links` | `3bb22fcd` | Nothing was lost, but **some 800 views were still behind at its end.** The p90 on Bluetooth was **13.8 s** for 10, and **50 s** on another seed |

Each of the last two takes about 100 minutes of processor time. `summit-10k` has no figures with phones that hold only their own rooms.

## A storm, and a thin line

    ./harbor bench storm s --seed 401
    ./harbor bench line l --seed 401

These are real processes. [The storm](../docs/load-test.md#a-storm-on-one-machine) has 5,750 browsers, and 16 phones on 2 Mbit/s. [The line](../docs/line.md) has ten gateways behind 256 kbit/s, with a round trip of 600 ms. Both have 50 messages a second.
**The machines were not quiet, and the seeds are few.** [The journal](the-line-on-real-processes.md) has each run, and why the storm's misses are probably its load generator's pauses.

| The p99, in seconds | Runs | Limit |
| --- | --- | --- |
| Talk to phones, in calm | **1.37, 0.55** | 0.5 |
| While 4,500 join their room | **2.13, 1.49** | 1 |
| In the minute after | **1.73, 1.74** | 1 |
| When their gateway dies | 3.05, 2.41 | 4 |
| The p90 in those four stages, with 100 phones on 20 Mbit/s and 5% loss | 0.16, 0.30, **1.41, 1.11** | 1 |
| Talk over the line, from the home server | 0.64, 2.2 | 3 |
| Either way, when the line's carrier dies | 3.9, 3.8 | 6 |
| Announcements, with the line at 100 kbit/s | 0.8, 0.76 | 3 |
| New talk when the line returns with 180,000 events behind: from the home server; to it | **17, 20; 27** | 2 |

## A venue of 30,000 on real machines

[The load test](../docs/load-test.md) ran once at `b26b7ed7` on 27 virtual machines: 15,000 readers on three home servers, 15,000 on eight gateways of one core, and 300 empty phone processes on shaped links, with two million events stored and 50 messages a second.
No message was lost, and all servers ended equal. **The run failed its check:** nine deliveries seemed out of their sender's order, and 29 phones still lacked members of one room. 144 of 19,785 sends were refused.

| The p99, in seconds | Home to home | Gateway to gateway | To phones (limit 5) |
| --- | --- | --- | --- |
| Calm, just after all have arrived | 0.22 | 8.3 | **7.6** |
| 5,000 join one room | 1.2 | 1.6 | **5.9** |
| A home server loses power | 2.0 | 5.7 | 3.7 |
| A gateway is destroyed | 0.26 | 2.9 | 3.5 |
| The uplink is cut for 60 s | 0.14 | 3.7 | 3.9 |
| Joins, the uplink, and the power of a home server and a hub, at once | 5.2 | 120 | **25** |
| The 30 s after they return | 0.58 | 66 | **37** |

The gateways' cores were full. [The journal](venue-on-one-core.md) shows where the time went, and has [earlier runs with 40 gateways](congress-machines.md).

On one machine, `./harbor bench venue` signed 30,000 in to two empty home servers in 38, 29 and 32 s (limit 60).
In one run of `./harbor bench ingest`, a home server with 2 million events started in **6.0 s** (limit 5), and a new gateway copied 12,600 events a second (at least 10,000).

## Three days on a phone

    ./harbor bench days --people 30000 --events 2000000

A real phone process is online, with nobody near, while a real home server is told three days of talk as fast as they can take it. The venue has a plenary and a session for every 30 people.
The phone is in three sessions, the busiest among them, and [follows](../docs/following.md) the announcements. Then it is killed and started seven times, in turn with a phone that holds nothing.
`--elsewhere 10` multiplies the talk in the other rooms. These are one run each at `43c73f8a`, all with 30,000 people and 1,000 sessions, **on 32 cores with a load of 20 to 80**.

| | 2 million events | 360,000 | 360,000, `--elsewhere 10` | Limit |
| --- | --- | --- | --- | --- |
| Events in the venue | 2,000,000 | 360,000 | 2,150,964 | |
| Events that it holds | 129,428 | 16,280 | 15,855 | |
| Over its line, both ways, MB | 24.9 | 3.2 | 3.2 | |
| On disk, MB | 68.9 | 22.4 | 21.8 | 80 |
| Resident at most while it takes them in, MiB | **133** | **113** | **114** | 100 |
| The same after a start | 99 | 89 | 89 | 100 |
| From a kill to the first sync, s | 1.07 to 1.47 | 0.82 to 0.92 | 0.83 to 0.90 | 2 |
| The same, as a multiple of an empty start's | **2.05** | 1.61 | 1.63 | 2 |
| CPU for an event, at the end / in the second tenth | 1.01 | 1.10 | 1.03 | 1.5 |
| The same for a send, a page of history and a first sync | 0.36, 0.60, 0.85 | 1.12, **1.56**, 1.02 | 1.21, 1.28, 1.09 | 1.5 |
| The home server's slowest search for rooms, and for people, ms | 143, 128 | 51, 43 | 73, 65 | 300 |

**Memory misses its limit while the phone takes events in**, and the start just misses its multiple. [What the memory is spent on](a-flat-phone.md#memory).
The row for sends and pages compares medians of a few milliseconds, which a busy machine can double. Ten times the talk at the full size, about 18 million events, has not been run.

## A large store

./harbor bench ingest     # add --database URL for an empty PostgreSQL database

This makes a history of 30,000 people and two million events, which takes five minutes and 1.6 GB, and keeps it for later runs. It then times sends without HTTP, starts after a kill, and a new gateway.

| On an AMD EPYC | Measured | With |
| --- | --- | --- |
| Sends that browsers have signed | 6,700 to 9,800 a second, and 0.8 kB written for each | Eight quiet cores, 300,000 events |
| Sends that the server signs, for stock clients | 2,500 to 3,800 a second, and 2.7 kB | The same |
| Those two on PostgreSQL | 3,900 to 6,400, and 1,900 to 2,200 | A busy machine, 80,000 events |
| A start, until the first sync | 3.6 s as a rule, and 7.4 s at worst in 18 | Eight quiet cores, two million events |
| A new gateway's first 30 s | 9,000 to 10,800 events a second | The same, shared with the home server |

Two million events take 790 MB of disk. The store's indexes are in memory, at about 40 bytes an event, and a start builds them from summaries, without reading the events.
A server checks signatures on up to nine cores. [The journal](indexes-in-memory.md) has the design.

For 30,000 people, 1,500 rooms and 40 gateways, `venue make` takes 22 s and 480 MB on four cores, and 7 s when it is run again. A desk then finds a person in 15 to 110 ms.

## SQLite and PostgreSQL

    scripts/scratch-postgres 5439     # in another terminal
    ./harbor bench stores postgresql://harbor@127.0.0.1:5439/postgres

The same events go into both in turns: decoded, checked, placed and committed, with 200,000 stored. PostgreSQL 15 has its default settings, on loopback and on the same disk.
[The table above](#a-large-store) has the rates of both. A database on another machine was not measured.

### Takeover

    scripts/test FailoverIT -Dfailover.laps=6     # and -Dfailover.history=200000

Two home servers, a gateway and PostgreSQL are real processes. Four clients talk at the home server, three of them as hosted guests, and one at the gateway, each up to 25 times a second.
Seconds from the fault, as median (worst), until all four were confirmed by the standby, and until it showed a new message from the gateway. The machine's load was 40 to 70.

| | A new venue, 6 laps: clients | gateway | 200,000 events, 3 laps: clients | gateway |
| --- | --- | --- | --- | --- |
| SIGKILL | 4.0 (4.2) | 4.5 (6.2) | 5.7 (6.8) | 6.6 (7.8) |
| SIGSTOP | 4.4 (4.7) | 8.8 (10.5) | 6.6 (6.6) | 7.2 (7.5) |
| SIGSTOP in a transaction | 4.3 (4.4) | 8.8 (9.9) | 5.4 (6.5) | 10.0 (10.4) |
| Silently cut from the database | 4.0 (4.2) | 5.0 (7.7) | 5.7 (5.8) | 6.3 (7.2) |
| SIGTERM | 0.3 (0.4) | 1.0 (1.4) | 1.7 (2.2) | 2.8 (5.4) |
| The database crashed for 8 s: from its return | 9.9 (10.4) | | 10.8 (11.1) | |

![Each takeover's time, by fault](../docs/takeover.svg)

The new venue is commit f1e9dff. The full one is the change of 092252b, run before 01b06ef made starts faster. Of 37,718 messages in 56,170 recorded calls, none that was confirmed was lost,
doubled or out of order, and no replaced server answered with success or wrote again. A gateway was later after a freeze, since it then waited out 6.5 s of silence. It now tries the other address after 2.6 s, which has not been timed. Its hall is not held up.
[Why it is built so](standby.md).

## A server under a crowd of clients

    home="taskset -c 8-31 ./harbor bench clients --cores 0-7 --rooms 1000 --gateways 0"
    $home --clients 15000 --stock 0 --rates 1000 --seconds 600 --stored 200000
    $home --clients 15000 --stock 0 --rates 1000,2000 --seconds 20 --warm-up 20 --joins 5000 --stored 2000000 --trouble RESTART
    $home --clients 10000 --stock 1 --rates 100 --seconds 20
    taskset -c 8-31 ./harbor bench clients --gateway --clients 750 --stock 0 --rooms 1 --rates 10 --seconds 25 --cores 0 --java-options=-XX:MaxRAM=512m

The clients use TLS on loopback, sign their own events and read [the stream](../docs/client-api.md#the-stream), as the app does, but they are not browsers. Stock clients are hosted, and poll.
All follow the announcements (the figures below are from when they still joined them) and join one session room. The nth room has an nth of the first's members, so with 15,000 clients a message has about 430 readers. Up to 3,000 clients talk, a few of them most.
Messages are due at random moments, whatever the server does, and are timed from then to each reader. There is an announcement every 5 s.

These are three runs each of `7a7a5428` and `d30750ce`, in turn, on a quiet AMD EPYC, with `--warm-up 15` and stages of 10 to 20 s. Only the later one has [the compact stream](../docs/compact-stream.md). Every reader got every accepted message, once and in order.

| Readers, cores, messages a second | p99 in ms, before | Now | Limit | Refused, before; now | Thousand deliveries a core-second, before; now | Wire bytes a delivery, before; now |
| --- | --- | --- | --- | --- | --- | --- |
| 15,000, 8, 2,000 | 401, 231, 496 | **120, 121, 121** | 100 | Up to 6%; none | 117; 174 | 1,004; 150 |
| 15,000, 8, 4,000 | 1,905, 1,568, 2,129 | 161, 156, 244 | 250 | Half; none | 122; 302 | 690; 144 |
| 5,000, 4, 1,000 | 96, 98, 117 | **242, 265, 258** | No worse | None | 66; 99 | 1,213; 207 |
| 5,000, 4, 300 | 62, 59, 67 | 87, 83, 78 | | None | 37; 54 | 1,292; 243 |

The last two columns are medians. In the third row the load generator's own collector paused for 140 ms. 15,000 now take 10 s to join their rooms, where they took 6.

At `b51a0984`, the first row's p99 was **107, 101 and 102 ms**, and the third's 99, 96 and 97 ms, with a generator that no longer pauses. The deliveries a core-second were the same.

A gateway of one core and 512 MiB, with two million events, 2,000 browsers and 50 messages a second, ran once for 40 minutes. Its p99 was 98 to 217 ms in seven stages of five minutes, and **377 ms** in one (limit 250). It took 438 MiB at most.

The next figures are of commit `b6f8429b`, one run each, on a quiet AMD EPYC. No send was refused.

| | Session rooms: p50, p99 | Limit | An announcement's last reader | Cores used | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 15,000 readers, 1,000 a second for ten minutes, 200,000 events stored | 36, 92 ms | 100 | 200 ms | 7.0 of 8 | 3,998 MiB |
| The same for 20 s, with 2 million stored | 39, **102 ms** | 100 | 142 ms | 7.0 | 3,431 MiB |
| Then 2,000 a second | 76, 172 ms | | 176 ms | 7.5 | |
| Then 1,000 a second, while 5,000 join one room | 44, 115 ms | 250 | 175 ms | 7.2 | |
| A gateway, 750 readers in one room, 10 a second | 23, **64 ms** | 50 | 49 ms | 0.33 of 1 | 201 MiB |

Every reader got every message, once and in order. The run with 2 million events was stopped before its last stage had ended, so of it we know only that nothing was missing until then.
Memory follows the heap, which was 8 GiB at most for the home server and 256 MiB for the gateway.

- **Sign-ins.** 15,000 take 6.4 s, and their first syncs 11 s. Straight after the first start on 2 million events, the sign-ins took **41 s**.
- **After a kill,** all 15,000 are back in 8.1 s, or 12.8 s with 2 million events, the start included. The 8.1 s are from a run a few commits earlier.

These are three runs each at `58aa3a3f`, on the same kind of machine. The home server's stages lasted 7 to 10 s, after only 6 to 8 s of warming up.

| | Runs | Limit |
| --- | --- | --- |
| 10,000 stock clients, 100 a second: p99 | 181, 130, 156 ms | 250 |
| An announcement's last reader among them | 278, 299, 294 ms | |
| 15,000 readers, 1,000 a second: p99 | **125, 122, 182 ms** | 100 |
| The same while 5,000 join one room in 7 s | 146, **301**, 204 ms | 250 |
| All 15,000 back after a kill | 10.1, 11.9, 12.1 s | 15 |
| The next 7 s, while its code is still being compiled: p99; sends refused of 7,000 | **1.9, 0.9, 1.0 s; 0, 7, 164** | |
| A gateway on one core with 750 readers, after a minute's talk: p99 | **53, 60, 62 ms** | 50 |

The latest runs, made with the venue of 30,000 above and beside another benchmark, were no better: a p99 of **237 and 103 ms** for 15,000 readers, and **97 ms** for the gateway.
Stock clients cannot be given 1,000 a second: a fifth of the sends are then refused.
The journal has [the roofline](push.md), what each change gained, and [how polls are answered](plain-syncs.md).

### One of three home servers fails

    taskset -c 18-31 ./harbor bench clients --homes 3 --cores 0-5:6-11:12-17 --rooms 1000 --gateways 0 \
      --clients 10000 --talkers 2000 --stock 0 --rates 1000 --seconds 4 --warm-up 6 --trouble KILL,FREEZE

Three servers with six cores each share 10,000 readers, who go on sending 1,000 messages a second. These are three runs on an AMD EPYC, of which the first was short of processors.

| | Runs | Limit |
| --- | --- | --- |
| In peace: p99 | 85, 64, 69 ms | 100 |
| One is killed: the last of its 3,333 readers reads at another after | 1.4, 1.2, 1.1 s | 2 |
| One is frozen: the same | 2.5, 2.3, 2.2 s | 3 |
| The killed one serves again, from its start | 5.9, 3.5, 4.2 s | |
| The frozen one serves again, from its waking | not reached, 6.7, 0.7 s | |

No send was refused, and every reader got every message, once and in order. The first run was stopped in its last stage.

## The poster, a hall's vote and the programme

    ./harbor bench clients --poster 2000 --clients 1000 --rates 50 --seconds 100 --cores 22-23:24-25
    ./harbor bench clients --gateway --clients 3000 --joins 3000 --votes --stock 0 --seconds 10 --warm-up 5 --rates 50

These are real processes on loopback with TLS, on a busy machine, as the median (and the worst) of three seeds. The poster's crowd arrives over 100 s at two gateways of two cores with no internet, and fetches none of the app's files.

| | Result | Limit |
| --- | --- | --- |
| 2,000 are in by [the poster](poster.md) after | 101.0 (101.8) s | 120 s |
| The p99 of talk meanwhile | 637 (654) ms. On one seed **43 of about 7,000 sends were refused** | 1 s |
| 3,000 [vote](the-stage.md) in ten seconds: the screen is right after the last | 198 (478) ms | 2 s |
| The p99 of other rooms' talk meanwhile | 348 (461) ms | 1 s |
| Those two, if a fifth of the voters have stock clients, in two runs | **6.1 and 7.0 s; 12.8 and 12.1 s** | 2 s; 1 s |
| [A programme](talk-pages.md) of 1,100 made-up talks opens, in Chromium slowed six times, in seven runs | 296 (348) ms | 1 s |
| It is searched | 229 (282) ms | 1 s |
| A new phone's first announcement over Bluetooth, with those talks' abstracts | **1.13 s** | 0.92 s, as without |

## Hostile badges

    ./harbor bench hostile               # a gateway's heap of 256 MiB
    ./harbor bench hostile --heap 128    # a phone's

Ten badges each spend their allowance on one graph, against a node on SQLite that holds 200,000 honest events and opens every room. The events are handed to the node as fast as it takes them, with no link and no HTTP.
An honest user posts ten times a second, and reads the directory and the attacked room each second. These are single runs near `1008d10`, on a shared machine of 32 cores at a load of 20 to 35.
In peace the p99 of a post is 6 to 43 ms, 14 MiB are live, and a start takes 1.6 to 2.4 s, or 1.7 to 2.7 s with the first post and read.

| Graph | Events | Post p99, ms | Worst, ms | Live, MiB | Restart, s | With the first post and read, s | Post p99 in 128 MiB, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `deep-joins`: chained invitations and joins, then closings | 13,668 | 232 | 232 | 27 | 2.3 | 2.9 | 206 |
| `kicks` that each follow a long chain | 15,020 | 309 | 309 | 29 | 2.6 | 3.3 | 211 |
| `invitations` of the room's creator, all rejected | 24,157 | 205 | 205 | 19 | 2.1 | 2.4 | 443 |
| `buried`: rejected messages from next year | 408,092 | 94 | 429 | 30 | **4.6** | **7.7** | 90 |
| `redactions` of one message, all rejected | 67,072 | 210 | 346 | 22 | 2.6 | 2.8 | 190 |
| `kept-talk`: long chains, and kicks that keep them | 286,393 | 635 | 1,535 | 43 | **4.3** | **6.7** | 859 |
| `levels` that list 512 users | 1,430 | 859 | 859 | 56 | 1.9 | 2.5 | 183 |
| `everything`: deep joins, kicks, closings and demotions | 13,458 | 287 | 287 | 28 | 2.5 | 3.2 | 169 |
| `struck`: the like, with backdated levels | 13,106 | 331 | 331 | 29 | 2.6 | 3.8 | 193 |
| `settings` of 8,000 bytes | 340 | 559 | 559 | 17 | 2.3 | 2.6 | 439 |
| `rooms` | 6,369 | 151 | 151 | 44 | 2.4 | 3.2 | 194 |
| `backwards`: chains that all wait for their first event | 402,553 | 655 | 794 | 30 | **4.0** | 4.2 | 902 |
| `overdrawn`: all ten go over | 276,038 | 343 | 752 | 33 | 3.3 | 3.5 | 417 |

No post was refused while the events came, and no node ran out of memory. **A restart is not always within twice its usual time.** Where the attack triples the store, a start takes 2 to 2.5 times as long (3 times in one run), since
it checks the whole file and lists every id. In `buried` and `kept-talk` the first post and read take another 2 to 3 s, to read the rejected events or the chains once.
**With retention** all 18 graphs were run once more, on a machine so overloaded (a load of 100 to 160 on 32 cores) that only the memory can be compared. No post was refused, and no node ran out of memory.
Live memory was as above within 4 MiB, except for `levels` (83 MiB) and the new graphs in which five badges retain what five overdrawn ones signed. The larger of those, `retained-flood`, was run again once [retention took less memory](bugs/r68-retention-can-fill-a-heap.md),
on three cores that were shared with other work. It left 54 MiB live in a heap of 128 MiB. No post was refused, but the slowest took 15 s, and a restart took 14 s.
The 128 MiB runs used a server's JVM, and not Android's.

## A new phone

    ./harbor bench newcomer --people 30000 --events 2000000

This runs the shipping replica in virtual time, and takes about 5 GiB. A phone with an empty disk starts beside one that holds all of 41 rooms.
They have one link of 100 kbit/s, with a round trip of 2 s and 10% loss, and nobody else talks. Times are from the phone's start.

- **One room** is the plenary, which has everyone in it. The phone joins it by its id, and shows its newest 50 messages. Those need 154 events. **Four rooms** add three sessions, and need 559.
- **Two strangers** stand in a row between the phones, and are in no room.
- **Posted**: the phone has found the plenary in the directory, and its neighbour shows its post.
- **Link time** is the bytes of the four rooms' 657,512 events at 100 kbit/s, with nothing allowed for loss or framing: 2.7 hours.

These figures are of a smaller past, `--people 600 --events 40000 --seeds 20`, at `1af0c493`.

| | Limit | Unicast | Broadcast |
| --- | --- | --- | --- |
| One room: the ninth of ten, and the worst | 12 s | 9.5, 9.5 | 9.5, 9.5 |
| Four rooms | 20 s | 16.0, 16.0 | 16.0, 16.0 |
| One room through two strangers | 20 s | 16.0, 19.9 | 17.1, 17.8 |
| Posted, the worst | 20 s | 12.9 | 13.3 |
| All of the four rooms, in link times, on one seed | 1.5 | 1.39 | 1.35 |

At the full size, nine seeds of ten show one room in 9.5 s, and four in 20.0 s, which leaves no margin. Through two strangers, one room takes 16.0 s on unicast and 17.2 s on broadcast, and 24.6 s on the worst seed. Posting and the whole rooms have not been measured there.
A new phone holds its sends for 9.5 s, so no room is joined sooner. [The journal](pages-through-strangers.md) has what was tried.

## Delays that were seen with an earlier design of sync

- 100 real processes on 1 Mbit/s of Wi-Fi, with no multicast and no gateway, got only 82 to 87% of their messages within 1 s. The simulator now meets that limit ([P9](bugs/p9-wifi-mesh-chatters.md)).
- While a rush filled a hall's connections, a tenth of the other rooms' messages waited over 10 s on 5 of 64 seeds ([Y75](bugs/y75-free-air-of-one-peer-hides-a-queue.md)).
