# Stopping the flood

Halls collapsed when phones came late, or when hundreds of small rooms were busy. Every node compared its whole store with its neighbours, and owed itself the difference.
Now **a phone mends a difference only if spare air carries all of it,** pulls its own rooms, and offers what no server has until one does. [The manual](../docs/carrying.md) has the rules.

All figures are simulated, on seed 1 unless others are named, and draws move such figures by a factor of two.
So trust the counts of events and the large steps, and not the small differences.

## Where the bytes went

Temporary counters took every Bluetooth frame apart by item, sorted every event that came over a connection (wanted or not, duplicate, asked for), and sampled each node's state once a second.

**`late-arrival`** lost 108 messages, and 168 views differed.

| Per 40 s | At the start | At 160 s | At 640 s, four minutes after the last word |
| --- | --- | --- | --- |
| Connections, MB | 1.8 | 8.9 | 2.1 |
| Broadcasts, MB | 0.6 | 2.2 | 4.6 |
| Other people's old events that latecomers asked for | 853 | 12,642 | 826 |
| Hubs | 7 | 23 | 33 |
| Phones with no way to a well | 0 | 12 | 18 |

The latecomers start it, by comparing everything. Then it feeds itself: a full channel drops broadcasts, leaves elect more hubs (58 at the worst), those broadcast parcels of the backlog, and connections die and are dialled anew.
In the end the broadcasts alone keep the air full. The hall has little slack to begin with: two messages a second already take 20 kB/s of broadcasts, and a phone broadcasts 2.25.

**`small-rooms`** lost 54 messages, and has another cause. From 40 s on, long before its first latecomer, 120 messages in each 40 s came over connections 14,000 times to phones that did not want them, and 5,000 to 7,000 times as duplicates.
The phones that wanted them got 600 to 1,100 copies. Swamped listeners are all wells, their partitions' names differ, and so up to 176 ends of crossings each want everything. There is no root for talk to go up to.

## The options

Only the first and the last were built.

| Option | Why, or why not |
| --- | --- |
| A mode that a neighbour's count switches on | [See below](#the-first-attempt-a-mode) |
| Compare only the last half hour | In `overnight` that is 250 events for each of 140 phones, over half as many as they need. It needs right clocks, heavy talk is still a debt, and quiet venues no longer end equal |
| Compare only what no home receipt covers | Nothing is ever covered while the internet is down. A phone that missed a receipt differs for good |
| Compare from a mark before which a gateway has everything | One hours-old message, or one slow clock, moves the mark back, and the whole backlog since then falls due |
| **Judge each digest by the size of its difference, and carry the rest by offers** | Chosen. It needs no clock, and small venues work as before: with this change alone, 1,229 of the 1,235 tests of sync and node passed, after those of the deleted parts had been rewritten |

`Flood`, `Behind`, `AirShare`, `Unreported` and two of the four ranks of a feed are gone. Of `AirShare` one rule is left: while a hub shows a queue, pushed catch-up keeps to a small share. The whole-store reconciler stays, since servers need it and since it is what gives forty returning phones one broadcast between them.
With cargo and the search for receipts, this change adds more lines than it deletes.

## What each change gained

`guest-wifi`, each step on top of the last. Its limit is 45 MB.

| Step | MB | Caught up, s |
| --- | --- | --- |
| Before, at `97b06091` | 184 | 1.8 |
| Differences are let go, and a feeder rations other rooms' talk | 65.7 | 5.5 |
| A smaller ration, and a home receipt goes only where its events came from | 43.3 | 17.2 |
| Other rooms' talk goes whole or not at all | 34.9 | 4.0 |
| A peer that seems slow is measured again. With the pull, on seeds 1 to 4 | 35.6 to 36.6 | 1.6 to 2.4 |

The late ends were an older fault, which the flood had hidden. A peer whose first pings were lost passed for one behind a long queue, and got a frame in about ten seconds until traffic called for another ping.

**The rule alone does not save a hall.** Before the pull and the tree, `late-arrival` lost 14 messages instead of 108, and still never caught up. Feeders went on fetching their children's rooms whole.

Together with the pull and the tree, on seeds 1 and 2:

| Scenario | Lost; unequal views | Caught up, s (limit) | p90 of talk, s | Newest talk, p90, s (limit 25) |
| --- | --- | --- | --- | --- |
| `late-arrival` | 0; 0 | 20 and 55 (400) | 1.7 | 15.5 and 17.4 |
| `overnight` | 0; 0 | 61 and 87 (200) | 4.6 and 5.4, but one room was late on one seed | **35 and 40** |

Members who were equally behind vouched for each other, and found their error only in the next round. Now a phone that pulls a backlog late tells the room's subscribers.
By itself, that took 24 phones which start together from 69–88 s to 18–28 s, on twelve seeds.

## What failed

The debt kept coming back by side doors. Counting each fetched event by the line that asked for it found them all, and guessing found none.

- **Every event as cargo.** Each partial phone offered all that it had overheard. In `real-phones`, which has no gateway, offers and manifests took 6.5 MB, four times the pull's events.
  Near a server only the author and the custodian now answer for an event, and a crowd that is cut off shares one budget.
- **Fetching an event's past for every claim.** A receipt covers the author's earlier talk, so partial custodians asked for 12,670 events in the first 230 s of `overnight`. They now wait until the author has tried others.
- **A part of other rooms' talk.** A ration that lets a tenth of it through costs its air, and makes nobody a carrier.
- **A small appetite for everyone.** When the talk in `small-rooms` ended, 300 phones read the sketches that were broadcast for others, asked for 58,000 events, and named those to each other: 14 MB in a minute.
  Bounding each of these paths still left 88,000 requests in `overnight`. Small differences between pairs add up to the union of all stores. So in a crowd, a phone that has gone without other rooms has no appetite at all.
- **A hub's own queue.** A gateway whose phones had all gone off queued minutes of other rooms' talk, and was still broadcasting it when they came back: 1.38 MB in two minutes. It now drops that once it has heard nobody for four minutes, and they store just their own 720 events.

## What is left

- **A hub that is sending a backlog gives few digests.** A phone that starts meanwhile does not yet know that it is partial, and follows up what it overhears.
- **No list of wanted rooms leaves a group that is cut off.** So in a busy venue a stranger brings its talk out, but not the answers in.
- **Word of delivery is not signed,** except in a home receipt. That is tolerable only while nothing is evicted.
- **A receipt still covers the author's earlier talk,** so a stranger who gives one must fetch that.
- **Home receipts are still events.** The rule did not need them to change, but an author now has to search for one that it missed.

### What can be deleted next

| What | Lines | Once |
| --- | --- | --- |
| `ReceiptFinder` and `Awaited` | 150 | Servers sign `Delivered`, and it replaces home receipts |
| `Custodian`'s search for the past | 60 | A receipt covers only its event |
| The digest of the newest events, and the delivered counts | 80 | Cargo is cheap enough to run between level phones too, and an ablation shows that relays do without |
| `Appetites`, `SpareAir`, `Shortfall`, `Stocktakes`, `Stalemates`, and the broadcast half of `Reconciler`, `Inquiry` and `Describer` | about 1,000 | One broadcast answers the pulls of all who lack the same, as both rejoins need, and sleepers can pull. Only servers then compare whole stores |

## The first attempt: a mode

[This patch](stopping-the-flood.patch) came before the pull, and was left out. It was not shown to strand nobody, a false count let anyone stop a crowd's phones from carrying, and it added 450 lines while deleting none.
Its feeders also fetched their children's rooms whole: 180,000 events in `overnight`, where 63,000 were needed.

A phone that lacks 1,000 events in a crowd is a partial replica: it keeps to its own rooms and its children's. The patch has the manual's section on it, and the two patches below go on top of it. The steps, each on top of the last. `on` is `overnight` with 100 phones on 25 by 18 m.

| Step | Scenario | Lost; unequal views | Other figures |
| --- | --- | --- | --- |
| Before | `late-arrival` | 108; 168 | Never caught up. Newest talk after 179 s (median) |
| It compares only wanted rooms, takes a feeder, is offered nothing, and is told when a room is complete | `late-arrival` | **0; 0** | Caught up in 327 s. p90 32 s, newest talk 89 s |
| | `overnight` | 137; 296 | 79 hubs |
| Rounds every 2 s, a guide only over a connection, no relaying of its backlog, and no comparing with a hub while it lacks its rooms | `late-arrival` | 0; 0 | 303 s. p90 19 s, newest talk 69 s |
| | `overnight` | 144; 313 | 91 hubs |
| It never compares rooms on the broadcasts | `overnight` | 138; 295 | Events that were named there and then wanted fell from 19,600 in 40 s to 5,000 at most |
| It takes a feeder at any depth, and so no office | `overnight` | 82; 90 | 53 hubs. Broadcasts fell from 2.1 MB in 40 s to 0.8 |
| It keeps its feeder | `overnight` | 70; 107 | 36 hubs. Changes of feeder by choice fell to a third |
| It drops the catch-up that broadcasts had named before it knew | `late-arrival` | 0; 0 | 161 s. p90 17 s, newest talk 59 s. This row has the three before it too |

`LatecomersTest` is the small version: ten wiped phones among twenty. It takes 74 and 136 s to catch up without the patch, and under 50 with it.

**The result,** on seeds 1 to 3 of `late-arrival`: nothing is lost, and the views are equal. It catches up in 161 s (265 at worst), within its limit of 400. It still misses the p90 of talk, with 11.8 s (16.6), and the newest talk, with 137 s (142).
On seed 1, one step is refused without cause. `small-rooms` was last run after the second step, and lost 28 messages. The whole `overnight` was not run before the change, nor after its last step. `on` lost 55 before, with 173 unequal views.

**The cost.** On seed 1, every figure of `mule`, `custody`, both rejoins, `real-phones`, `packed`, `changeover`, `guest-wifi` and `keynote-hall` is unchanged. So they show that the rule stays out of the way, and nothing about carrying by partial replicas.

### What failed on top of it

- **Pacing the latecomers' rooms** ([patch](stopping-the-flood-pace.patch)). Each feeder's rate falls by 0.7 in a second with a queue, and grows by 5% otherwise. Together with the last step above, `overnight` then lost 1 message instead of 70, with 20 hubs at most, but 33 views still differed.
  `late-arrival` paid for it: the newest talk took 228 s instead of 59, catch-up 245 s instead of 161, and seven steps were refused. Hubs show a queue under ordinary talk, so the rate stays at its floor. A fixed 80 kB/s for all radios in range lost 29.
- **Treating that backlog as spare air** in the rate controller. In `on`, half of the phones never got their newest talk.
- **One tree with a root, for a swamped crowd** ([patch](stopping-the-flood-tree.patch)). Every phone takes a feeder towards a gateway, or else towards the greatest name, up to 23 deep. On `small-rooms` with 120 phones, the p99 fell from 31 s to 11 with the gateway,
  and from 54 s to 13 without. But one message was stranded, and three things were wrong.
  - When the gateway died, its name went round in loops for four minutes, since a busy node retells its stand only every four round trips. The mean depth reached 18. The patch now has a bound as in Babel. With that bound, the whole `small-rooms` is worse than without the tree: 102 lost against 54, with up to 500 ends of crossings between trees that never merge.
  - A stand holds about 55 rooms, and then wants everything. So near the root nobody knows which rooms to compare.
  - When the talk ends the tree comes apart, and everyone is behind in other rooms: 300 ends of crossings, and 11,000 duplicates in 40 s.
