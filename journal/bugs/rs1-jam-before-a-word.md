# rs1. 500 phones that did not know each other jammed the channel before anyone spoke

- **Status:** partly fixed
- **Found by:** an outside diagnosis of rushes, in the simulator
- **Test:** `AcceptanceTest` (`keynote`, `keynote-narrow`, `keynote-hall`), `CrowdOfStrangersTest`, `RosterTest`
- **Cost:** a crowd of strangers is sent about 250 bytes for each of its members, and 3 kB more for each newcomer, and each phone stores that. In a crowd of 500 a query can wait 12 s for its turn, more while many ask, and 45 s more in a heavy rush
- **Known issue:** When 500 strangers join and post at once in a hall that needs several relays, traffic is sometimes over three times the message bytes. If a crowd has switched on over ten minutes on a channel of 100 kbit/s, its rush takes 50 s and 4.7 times, and longer if a fifth of them come in the last minute.

[A coded roster](../a-coded-roster.md) has since replaced the roll call. The rest of this entry is from before that.

**How it showed.** `keynote-narrow` ended with 383 messages undelivered, and 35 times the air. With 6,000 old messages in another room it was 140 times, and `keynote` took 45 s and 16 times.

**Cause.** Each phone acted as if it alone lacked something. It swept other leaves, asked for each enrolment, asked for the room's page and then for its listing, and took office for any phone that had just started.
Only talk could turn on the brake. Catch-up also kept rival hubs from giving notice, so three of them repeated the rush.

**Fix.** [The rules for a crowd of strangers](../../docs/broadcasts.md#a-crowd-of-strangers). The brake is as it was: it was simpler to remove the load than to measure it.

**Trials.** Each is one run, on seed 2027010901, and has the changes of the rows above it. "Past" has the 6,000 messages. The figures are the seconds to catch up, and the air.

| Change | `keynote`, past (20, 3) | `keynote-narrow` (60, 3) | Narrow, past (60, 3) |
| --- | --- | --- | --- |
| None | 45, 16 | never, 35 | never, 140 |
| Queries take turns and share replies; no leaf sweeps a leaf; rs2; leaves ask for their neighbours' enrolments by name | 14, 6.2 | never, 44 | |
| One empty question in place of the names; no sweeps meanwhile; catch-up does not make a hub unproved | 64, 9.1 | 32, 2.6 | |
| Nobody volunteers while the crowd gathers; queries wait out a rush, and are made anew | 41, 5.3 | | 33, 4.7 |
| A hub sends a room's creation when asked for its page | 30, 5.3 | | 33, 4.2 |
| Servers' receipts wait; no store sweep after a rush | 32, 4.0 | | |
| Requests for mixes hold back | 16, 2.7 | | |
| The roll call brings the staff's rooms | 9, 2.5 | | 26, 2.4 |
| No pages at the height of a rush | 8, 2.2 (seed 11) | 29, 2.2 | 28, 2.4 (seed 12) |

What the failures taught:

- Asking by name failed because a wait that is redrawn while the channel is busy has a uniform phase. All 500 then asked in the first quiet second, at 26 kB/s. The wait must begin when the cause does, and the question must be cheap.
- With three hubs the rush was on time, and with one it was late. One hub's radio is full in this rush, and its mixes span under three seconds of it. So a tenth more load, or 200 joins that have waited two seconds for their room, tips the crowd into asking by name.

**Tried and dropped.** The first three are in [a patch](rs1-trials.patch).

| Trial | Result |
| --- | --- |
| No store sweep on any Bluetooth lane in a phone's first minute among 32 radios, and no catch-up as cargo then | `keynote-hall` took 5.2 times the air for 6.4, and still 96 s. `small-rooms` had a p90 of 14 s, and 9.7 s without them |
| Hubs parcel each enrolment on to their neighbours | `keynote-hall`: 119 s, 5.2 times |
| A hub names its window at most once a round trip in a rush | 25 s for 32, with the same air. Not needed in the end |
| Every name that is heard counts towards a crowd | Made-up names turned the rules on among twelve phones, and three attacks of `StrangerTest` broke their limits. Now a name must be heard twice, which a forger who repeats names can still arrange |
| The rules for the election and for stores hold among acquaintances too | `RushTest` caught up in 55 s, for a limit of 45, and a kept scenario of the fuzzer took too much air |

**A crowd that arrives over ten minutes** was worse than one that starts together, since each newcomer acts before it has heard that it is in a crowd. So two rules bind from nine neighbours on. Each row is one run of `keynote-narrow`.

| Change | Hubs in the first minutes | Caught up, s | Air |
| --- | --- | --- | --- |
| None | 12 to 23 | Not by the end: 18 views differ | 8.8 |
| An orphan's first beacon is ignored | 1 or 2 | Not by the end: 1 view differs | 11.1 |
| And a newcomer sweeps no other leaf | 1 or 2 | 36 | 3.6 |

The test of this still takes 8.2 kB/s, for a limit of 6.25. Each newcomer sweeps the hub for the crowd's enrolments. That spends the reserve for answers within a minute, after which nothing goes in parcels and requests have to pay.
So the channel is full for as long as people come. But that endless airing is also why nearly all hold the enrolments when the rush begins.

| Trial, in [a patch](rs1-slow-crowd-trials.patch) | The test, kB/s | `keynote-narrow` after ten minutes, seed 9101 |
| --- | --- | --- |
| None | 8.2 | 41 s, 4.0 times, equal views |
| No long sweep of a store once half the reserve is spent | 2.1 to 3.3 | Not run |
| And overheard pieces are not chased, and the roll call is refunded | 1.7 to 2.5 | 249 messages undelivered, 33 times |
| And a leaf that lacks many enrolments waits for the queue, and asks its hub; the refund comes first; no long sweep after a roll call | Not run | Two views differ, 7.8 times |

None was kept: they pass the test, and make the keynote worse. All who have come since the last roll call then lack every enrolment. They can check no talk, so their brake is off.
The same happens if 100 of the 500 come in the last minute, and there all the trials ended with messages undelivered. Seven helpers of a newcomer's sweep overran the channel, and 69 phones took office.
Without any trial that case ends with 4 views unequal and 11.5 times the air, and to name no helpers changes nothing.
[A second patch](rs1-late-crowd-trials.patch) also has a leaf wait and ask its hub, lets talk that cannot be checked yet turn the brake on, and refunds enrolments. All views were then equal, after 76 s and with 6.2 times the air.
It is the one to go on from. It was not kept, since it gave the crowd of ten minutes 90 s for 82 s, and a forger could turn that brake on.

**What is left.** The table's figures are from before the last two of those trials narrowed the rules.
`keynote-hall` holds on the build's seed, but missed there in two earlier forms of the fix, and on seed 2027010901 it took 95 s. There the enrolments cross the floor by name, hub by hub and over connections, and are not all there when the rush begins. That traffic also spoils the measuring of links, so five to eight hubs stay and each parcels the rush.

**The scenarios on a new seed.** Each was run once on seed 2027010947, with own rooms, and the worst figure of each kind is given. Nothing was lost, and all views were equal. Not run: `keynote-hall`, `packed`, `guest-wifi`, `real-phones`, `changeover` and the summits.

| Scenario | p90, s | Catch-up, s | Air | Misses |
| --- | --- | --- | --- | --- |
| `keynote` | 3.85 | 31.0 | 3.32 | **31.0 s, not 20 s**; **hall 3.32x, not 3x** |
| `tiny` | 4.10 | 7.4 |  |  |
| `mule` |  | 229.8 |  |  |
| `custody` |  | 6.8 |  |  |
| `faults` | 3.56 |  |  |  |
| `hostile` | 2.20 |  |  |  |
| `wrong-clocks` | 3.59 |  |  |  |
| `newcomers` | 2.38 | 0.5 |  |  |
| `gateways` | 0.46 | 4.5 |  |  |
| `forty` | 1.10 |  | 1.42 |  |
| `corridor` | 6.38 |  | 5.15 |  |
| `crowd` | 2.06 | 8.8 | 2.57 |  |
| `crowd-quiet` | 2.21 | 10.6 | 2.69 |  |
| `crowd-wifi` | 0.12 | 1.3 | 2.40 |  |
| `crowd-links` | 5.44 | 13.0 | 1.48 |  |
| `small-frames` | 3.36 | 6.7 | 3.27 |  |
| `rejoin` | 2.08 | 23.3 | 3.90 |  |
| `rejoin-bridge` | 3.81 | 53.4 |  |  |
| `keynote-narrow` | 4.24 | 28.0 | 2.12 |  |
| `room` | 2.09 | 7.4 | 1.63 |  |
| `crowd-both` | 2.06 | 6.7 | 2.53 |  |
| `pockets` | 4.18 | 6.3 | 1.83 |  |
| `wifi-slow` | 0.08 | 3.0 | 2.55 |  |
| `wifi-filtered` | 0.42 | 0.0 | 1.83 |  |
| `hall` | 8.92 | 9.6 | 2.30 |  |
