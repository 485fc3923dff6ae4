# The Summit on real machines

**The problem.** The lab ended a run when a peer fell silent, and a machine took its part of the record with it. So it could not judge a run in which machines fail.
And nobody knew what 3,005 processes need. [The figures](summit-first-design.md#the-summit-as-3005-processes) are of virtual machines of 8 cores, whose processors differ by up to a factor of 2.

## A record that outlasts its machine

Only the last option was built. The others were ruled out on paper.

| Option | |
| --- | --- |
| Drop a lost machine's lines | Its `left` lines go too, so "nothing that left is lost" could not fail for the very nodes that matter |
| Send every line to one collector | That machine may not be broken, and the one with the home server is the most interesting to break |
| Write the faults into the scenario beforehand | Real faults come a second early or late, and the record would contradict the scenario |
| **Each share keeps a journal, which two others copy. The scenario is amended afterwards** | The lab need not know who breaks what, or when |

A journal is closed with the time ten times a second, so any beginning of it is a true account up to then. A stop is dated a second after the last page.
Dated earlier, a join that did reach others would count as skipped. A machine that is cut off is *not* written into the scenario: that would need a copy of each
cell for each side. Its waits count against us instead, which is only stricter.

A resumed lab has forgotten what its screens showed, and would send a reply as a plain message. So its steps wait until each screen has been read again.

**A test that asked too much.** The first test of this held `tiny` to its latency while two of five phones restarted, and failed: p90 10.8 s.
On Bluetooth a node holds its sends for 9.5 s after a start, by design. The test now keeps the limit and the share, but counts from the confirmation, and bounds that by 15 s.

## What a cut-down Summit showed

One hall, 752 processes, with the whole Summit's 10 messages a second, on 24 machines, at `f14d2ba`.

| | |
| --- | --- |
| A phone | 90 MiB resident. 0.06 cores in ordinary talk, and 0.23 in the rush, when its machine was full |
| The lab | 0.1 cores a machine in ordinary talk, and 0.6 in the rush. Its thread was at most 37 ms late |
| Frames between machines | 163 of 2.3 million took over 50 ms |
| Starting 31 nodes | About 15 s |

So the lab was no bottleneck, though that had been the guess. The rush sets the number of machines: at 31 nodes each, their busiest 5 s were at 63% to 98%.

**The home server was one, which no simulation can show.** When the internet returns, 200 phones ask it for the same 2,400 events. It read and decoded each for each of them,
and the copies outlived its young generation: half of its thread went on reads, and it stood still for 40% of the time. The lab also ran it with a phone's JVM options.

| Home, 4 gateways, 200 phones online and a hall; 12 machines, one run each | Caught up in |
| --- | --- |
| A server's JVM options | 17.1 s |
| **... and each event is read once (`InDemand`)** | 9.4 s |

Collecting garbage is still nearly half of that: each stream keeps an order for each event.

## The first run with faults failed, by its plan

100 machines, on `938ba1c` with the changes above. Five lost power, three were cut off, and three were destroyed.
The referee found "nothing is lost" broken for 28 messages, and "the same views" for 80.

One destroyed machine had held all three doors of a session, and all its phones with Wi-Fi. The session's other 44 phones had no path to anyone, ever again.
They agreed among themselves, and so did all other survivors. Each of the 3,383 messages that had left was in the final views of one side or the other.
No protocol could pass that, since a scenario must end connected. The second plan has as many faults of each kind, but leaves every session a way out.
**`merge` does not warn of such a plan.** That run also missed both catch-ups (74 s, and never), and had a p90 of 3.5 s against 3 on Wi-Fi across the internet.

## The run without faults missed by 1.9 s

160 machines, at `fea586eb`. The lab kept up, and all held but the catch-up after the internet's return: 21.9 s against 20.
Of the 184,963 messages that phones showed in it, 4 were late, on 2 phones of one session.

The home server was done in 9.6 s. But a gateway's call into a dead network takes 5 s to fail, so the four came back at different times, and their halls followed.

| Gateway's first bytes after the return | Its hall's last session |
| --- | --- |
| Within 1 s | 13.6 s |
| 2 to 3 s | 19.7 s |
| 4 to 5 s | 18.3 s |
| 4 to 5 s | 21.9 s |

**Open.** A gateway that began a new call every second, without giving up the earlier ones, should gain up to 4 s in both modes. That is a guess from this one run, and was not built.

What was built is [a quicker request from the last phone](summit.md). With it, on 144 machines at `1755cb77`, the catch-up took 17.7 s and the referee passed the run.
A few machines were 97% busy for 5 s of the rush, which is over the lab's own limit of 95.

## The second run with faults

90 machines, at `fea586eb`, run once. Nothing was lost, and all views ended the same. The referee excuses a destroyed sender whose neighbour was destroyed too,
which here is nearly every one, so we also counted without that excuse: all 3,383 confirmed messages that the journals hold are in the final views.
What the machine that was cut off confirmed before it was destroyed is in no journal that is left.

Both catch-ups and one latency were missed. With 33 nodes each the machines were full, so the run cannot say how much of that is the protocol's.

**Noticed.** A machine calls itself cut off when most of its peers are silent. One that had few peers said so while they were down.
