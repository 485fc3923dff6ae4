# The Summits with the first design of sync

These runs were made before the present [relay election](relay-election.md) and [connection pacing](connection-pacing.md). They say nothing of today's code, for which see [performance](../docs/performance.md).

## The simulator

    scripts/make-scenarios out/scenarios
    ./harbor lab run out/scenarios/summit.json --mode simulated --out out/summit
    scripts/test -Psummit      # all tests, then this run against 10 minutes and 20 GiB; CI=true does the same

It uses every core, and gives the same record on any number. `HARBOR_JAVA_OPTS=-XX:ActiveProcessorCount=8` limits it.
These are single runs of seed 1, on a shared machine of 32 cores that gave them less than they asked for.

| Commit | Threads | Load | Cores that it got | Wall time | CPU | Resident |
| --- | --- | --- | --- | --- | --- | --- |
| `9554f4f`, extrapolated from its first 30 s | 1 | 35 | 1 | about 50 min | | |
| `b08537e` | 9 | 37 | 6.0 | 453 s | 2,736 s | 14.4 GiB |
| `27a6863`, where bridges also send less | 8 | 50 to 70 | 2.9 | 491 s | 1,409 s | 10.4 GiB |
| `fea586eb` | 10 | 35 | 5.3 | 243 s | 1,297 s | 10.1 GiB |

No run had a quiet machine. By its CPU time the last would take about 11 minutes on 2 cores, and under 4 on 8. By a profile about a minute is set-up,
the air and the checker, on one thread, so 32 cores should take about 2. [The journal](parallel-simulator.md) has the design.

## `summit`, simulated

    scripts/make-scenarios out/scenarios 701
    ./harbor lab run out/scenarios/summit.json --mode simulated --out out/summit

The referee passes three fresh seeds at `f7be418c`. Each ran on 8 threads of a busy machine.

| Seed | 751 | 752 | 753 | Limit |
| --- | --- | --- | --- | --- |
| All have the keynote's rush, s | 30.7 | 32.2 | 27.4 | 45 |
| All have caught up after the internet's return, s | 14.3 | 14.5 | 16.4 | 20 |
| Wall time, s | 522 | 409 | 276 | 600 |
| Resident, GiB | 8.4 | 8.6 | 8.7 | 20 |

The table below is from before the last phone's request was made quicker. The referee passed 701 to 703 too, which were also fresh. They ran the protocol of `9eb87d0e` before it was rebased, 701 and 702 on a somewhat older node.

| | Before (`b08537e`), seed 1 | 701 | 702 | 703 | Limit |
| --- | --- | --- | --- | --- | --- |
| All have the keynote's rush, s | **126.5** | 32.2 | 33.4 | 39.3 | 45 |
| All have caught up after the internet's return, s | **59.9** | 17.3 | 17.1 | 18.4 | 20 |
| Bluetooth until 138 s: p90; p99, s | 2.2; 4.0 | 2.3; 4.3 | 2.4; 4.2 | 2.3; 4.6 | 10 |
| Bluetooth from 205 s: p90; p99, s | 2.5; 6.6 | 2.3; 4.2 | 2.3; 4.2 | 2.4; 4.2 | 10 |
| The same, across the internet | 3.5; 18.2 | 7.1; 11.2 | 4.6; 7.4 | 2.9; 7.7 | 12 |
| A foyer without the internet, kB/s | 40.4 | 8.2 | 8.3 | 8.6 | |
| A session, kB/s | 6.3 | 3.5 | 3.8 | 3.8 | |
| A Wi-Fi cell, kB/s | 15.8 | 5.9 | 6.3 | 6.3 | |
| All radios, the whole run: MB | 258 | 102 | 101 | 97 | |
| Thousands of frames | 1,400 | 527 | 524 | 502 | |

The rates are means from 100 to 150 s. Seed 1 missed the return at `fea586eb`, with 21.0 s, and now takes 14.2.
On seed 701, 39 sessions of 40 were done within 15.3 s, and half within about 10 s.
[The journal](summit.md) has the designs that were tried.

## `summit-10k`

    HARBOR_JAVA_OPTS='-XX:ObjectAlignmentInBytes=16 -Xmx60g' ./harbor lab run out/scenarios/summit-10k.json --mode simulated --out out/10k

One run, of seed 750 at `17c16619`: 10,515 nodes, 34 minutes on 14 threads, 61 GiB. **It converges with nothing lost, and misses its catch-up**: 102 s against 60.
Latency held: the p90 was 2.8 s on Bluetooth, and 4.4 s across the internet.

The limit is probably the one radio that feeds a session. Everyone carries everything, and 35 messages a second of about 310 bytes are 11 of its 12.5 kB/s.
Sessions carried 12 to 30 kB/s before the rush. So the catch-up has little air until the talk ends, at 300 s; it was done 42 s later. That is arithmetic, and was not traced. Members come first only on connections so far.

## The Summit on connections

    scripts/make-scenarios out/scenarios
    ./harbor lab run out/scenarios/summit-links.json --mode simulated --out out/summit-links

| `summit-links`, simulated | Bluetooth p50, p90, p99 (goal: p90 10 s) | With the internet, p90 (12 s) | Caught up (240 s) | Converges |
| --- | --- | --- | --- | --- |
| `57d0f66`, thinned to 449 nodes with all the talk | 4.5 s, 453 s, never | never | never | no |
| Seed 701, with basins, just before they were merged | 2.6, 4.9, 7.8 s | 3.2 s | 217 s | yes |
| Seed 1, `a2aa857` | 2.6, 4.9, 8.0 s | 2.9 s | 192 s | yes |
| [With the present relay election](relay-election.md#what-ships), four seeds | p90 6.2 s | | **500 s** | **only after the scenario's end** |

The referee passes the two runs with basins. The second took 353 s and 7.4 GiB on 7 threads of a busy machine. The whole scenario was never run on the trees alone,
and has not been run to its end since catch-up was [paced by the size of the crowd](../docs/connections.md#push-or-name).

**The limit** is the session's channel of 125 kB/s. A copy costs about 280 bytes of it, and 49 of the 70 phones have no Wi-Fi. So it carries about **nine events a second for everyone**.
The Summit says ten, and then the keynote's 1,000, which alone take 110 s. Members need only about half an event a second, and two in the busiest session, so they are served at once.
The rest falls behind, keeps the channel 90 to 98% full, and has reached everyone about 180 s after the talk ends. A whole day at this rate would leave phones hours behind in other people's rooms,
but not in their own; that has not been run. Between halls a crossing carries at most 18 frames a second. [The journal](members-first.md) has the design, and what is still weak.

## The Summit as 3,005 processes

    ./harbor lab share summit.json --hosts HOSTS --index N --start ZERO --out shareN     # on each machine, a minute before ZERO
    ./harbor lab merge summit.json share* --out out/summit                               # and --lost N,N after faults

Seed 1, one run each, on virtual machines of 8 cores whose processors differ by up to a factor of 2, with a tunnelled network. The home server and the gateways
had `-Xms1g -XX:NewSize=512m -XX:MaxNewSize=512m -XX:+AlwaysPreTouch` added to `cli/target/node/options.server`. [The lab's guide](../docs/lab.md#when-machines-fail) says how faults are recorded.

**Without faults the referee passes it**, at `1755cb77`. The run before that was 1.9 s late in one catch-up, which [was then mended](summit.md). **With faults nothing was lost, and all views ended the same**, but three of the times were missed.
That run had fewer machines, which were full in the rush and when their nodes restarted, so its times are partly theirs.

| | Without faults, `1755cb77` | Without, `fea586eb` | With faults, `fea586eb` | Limit |
| --- | --- | --- | --- | --- |
| Machines | 144 | 160 | 90 | |
| The lab kept up | **no**: CPU, for 5 s | yes | **no**: CPU, and its thread 0.8 s late | |
| The busiest machine's busiest 5 s | 97% | 94% | 100% | 95% |
| Messages that left their device; of those, in no final view | 3,480; 0 | 3,480; 0 | 3,375; 0 | |
| All have the keynote's rush, s | 31.2 | 42.4 | **62.0** | 45 |
| All have caught up after the internet's return, s | 17.7 | **21.9** | **34.8** | 20 |
| Until 138 s: Wi-Fi | 0.08; 0.73 | 0.11; 0.74 | 0.09; 0.65 | 1 |
| Bluetooth | 2.5; 4.4 | 2.5; 4.6 | 2.5; 4.4 | 10 |
| The keynote, 138 to 205 s: Wi-Fi | 2.8; 4.5 | 2.5; 4.9 | 4.8; 7.2 | |
| Wi-Fi across the internet | 0.13; 0.18 | 0.14; 0.19 | 27.8; 35.3 | |
| Bluetooth | 12.2; 15.1 | 13.3; 17.5 | 25.8; 46.5 | |
| From 205 s: Wi-Fi across the internet | 2.2; 5.9 | 1.8; 5.5 | **5.5**; 9.6 | 3 |
| Bluetooth | 2.4; 4.1 | 2.5; 4.2 | 3.0; 4.6 | 10 |
| Bluetooth across the internet | 7.0; 11.5 | 4.4; 8.3 | 7.7; 16.0 | 12 |

Waits are p90; p99, in seconds, and their limits are for the p90. The scenario sets none during the keynote.

The faults fell between 153 and 183 s, and the rush is from 150 to 160 s. Five machines lost power and their unsynced writes, for 12 to 18 s; one held the home server and all the gateways.
Three were cut off: one for 30 s, one that also lost power meanwhile, and one that was then destroyed. Two more were destroyed outright, so 100 phones in all were gone for good.

Without faults a node took 17 s of CPU, 103 MiB of memory and 21 MiB of disk, on average. The baseline was not run at this size.
An earlier run with faults failed, since it left one session with no path to anyone. [The journal](summit-machines.md) has that, and the reason for the 1.9 s.
