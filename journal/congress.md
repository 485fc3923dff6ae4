# The congress, and what a phone starts with

**The problem.** `congress` has 12,033 nodes and 131,000 events of set-up. It should run within an hour and 64 GiB, lose nothing, and end with equal views.
It now runs, in 14 minutes and 14 GiB, and loses nothing. **Its views are not equal.** All figures here are of seed 7101 alone.

## Why it did not fit

At `67ce3494` it filled a heap of 58 GiB while its nodes were starting, and died after 588 s. Every phone started on a copy of the whole set-up.
The copies shared their events, but not their indexes. A histogram showed 25 million room indexes, which took 7.5 GB: one for each room on each phone.
And `HeldSet` takes about 30 bytes for each event, which is 3.9 MB a phone, or 46 GB.

| Option | Verdict |
| --- | --- |
| Share those indexes between nodes | Not built. It changes the product's data structures for the simulator's sake, and each start still reads 131,000 events |
| Every phone starts with only its own rooms, in every scenario | Nearer to the truth, since a phone no longer fetches others' rooms. But it redraws every seeded test, and the four below fail. It is the switch `-Dharbor.ownRoomsOnly=true` |
| The same, only for a set-up of over 50,000 events | **Chosen** (`StartingDisks`). Of the standard scenarios it changes only `congress` |

Such a phone holds its rooms whole, their authors' enrolments, and the venue's common events. It carries nothing for others, where a real one would carry some.

## The run

The sync is that of `b97dbb5b`. With ten threads at a load of about 100 it took 830 s with its check, and 4,594 s of processor time. The heap's peak was 14,403 MiB, of which about 8 GiB were live.

| Path | p50, s | p90 | p99 | Pairs |
| --- | --- | --- | --- | --- |
| Wi-Fi | 0.04 | 0.09 | 26.5 | 28,571 |
| Wi-Fi and internet | 0.12 | 0.23 | 18.5 | 35,920 |
| Bluetooth | 0.40 | 1.22 | 58.7 | 281,642 |
| Bluetooth and internet | 0.47 | 1.49 | 63.6 | 178,388 |

The 320 latecomers showed their newest talk after 12.9 s at the median, 21.8 s at p90 and 292 s at worst (limit 90); one had nothing to fetch.
Ten hours would take 4.8% of the median pocketed battery, and 18.9% of the worst.
221 final views differ, 97 windows never close, 7 steps were refused without cause, 14 checks of latency fail, and it never catches up.

## Against the venue's size

| People | Wait over Bluetooth, p90, s | Wait over Bluetooth, p99, s | A latecomer's newest talk, p90, s | Sent over Bluetooth, mean, kB | Sent over Wi-Fi, if on it, mean, kB | Events on disk, mean, kB | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 1.23 | 20.4 | 38.1 | 77.3 | 73.7 | 230 | the same views (4); every window closes (1); recent (1); caught_up (1) |
| 750 | 3.1 | 24.6 | 27 | 88.5 | 48.1 | 223 | the same views (7); every window closes (4); latency (1); caught_up (1) |
| 1,500 | 2.87 | 50.2 | 80 | 80.4 | 46 | 227 | the same views (19); every window closes (11); latency (2); recent (2); caught_up (1) |
| 12,000 | 1.22 | 58.6 | 21.8 | 76.4 | 46.6 | 266 | no refusal without cause (7); the same views (221); every window closes (97); latency (14); recent (2); caught_up (1) |

The disk is the events' encoded size, and an upper bound: the sum of all disks, less the messages on the servers.

## What the whole set-up had hidden

The smaller scenarios, at `b97dbb5b` with the switch on. [The table of scenarios](figures-of-earlier-builds.md#the-scenarios) has them with it off.

| Scenario | Newest talk: p90, worst, s | Bluetooth p90, s | Views that differ | Also broken |
| --- | --- | --- | --- | --- |
| `late-arrival` | 104, 284 | 38.0 | 5 | One refusal |
| `overnight` | 222, never | 188 | 13 | One window stays open; never caught up |
| `small-rooms` | 84, 103 | 9.3, and 12.3 with no gateway | 39 | "Nothing is lost" for 34 messages; 11 are never shown as having left; one count of members; one window; never caught up |
| `congress-wing` | 80, 143 | 2.9 | 19 | 11 windows stay open; two rooms are late; never caught up |

We compared the nine differing views of `late-arrival` and of the 300 people. None lacks a message. Each counts one to three members too few, minutes after the last join.
Nor does any of the congress's 221 lack a message. In the two small cases a join waited for an enrolment that its relay lacked. `0650f163` mends that, and their views are then equal.
The congress, `overnight` and `small-rooms` were not run again here. `small-rooms` has another fault, not diagnosed: its views lack messages that were sent while the gateway was down.
At `8f2f827a`, `congress-wing` ended with unequal views on this seed with the switch off, too.

The next step is to make the switch the only way, and to tune the pull on that.
