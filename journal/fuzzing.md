# Fuzzing whole venues

**The problem.** The standard scenarios passed, but each has one shape, one radio and nearly right clocks. A record also
shows only what users saw: a receipt given a moment too early does harm only if the power fails in that moment.

`harbor lab fuzz` makes a scenario from a seed and simulates it under the checker and an audit of the disks
([docs/scenarios.md](../docs/scenarios.md#the-fuzzer)). Each scenario has a random subset of the kinds of fault, so that
none is always hidden by another. A seed takes about 0.12 CPU-seconds; 10,000 take two minutes on 14 threads.

Failures are kept as files or as stories, not as seeds, since a seed's scenario changes with the generator. There is no
shrinker: taking out a step at random easily gives a scenario that nothing could pass.

## Does it find bugs?

Each was planted alone in a scratch copy, and met with the 250 seeds of every build. Unchanged code failed none.

| Planted bug | First seed to fail | Seeds that fail | Seen in the record alone |
| --- | --- | --- | --- |
| A message is confirmed before the sync | 1 | 250 | 27, from seed 6 |
| Events are acknowledged and relayed before the sync | 10 | 56 | 51, from seed 10 |
| A receipt is given for a message without its predecessors | 1 | 132 | none |
| A node signs at once after a start, without recall | 9 | 4 | 4 |
| After a restart nobody presses for receipts | 6 | 21 | 21 |
| The history is kept after a failed commit | 15 | 5, as crashes | |
| The status forgets known gaps | 1 | 44 | none |
| What a listing lacks is not offered to its sender | not caught | 0 | |

Two of the seven were seen by the audit alone. The last is a miss: the events still came within the ten minutes allowed.
The fuzzer checks no latency.

## What it found

| What happened | Why | Now |
| --- | --- | --- |
| A node heard of events that it lacked, and did not say "catching up" (77 of the first 400 seeds) | The status came from what was on order, which leaves out, among others, all that a full disk cannot take | `Shortfall` remembers what was named or counted, for two minutes |
| A wiped or new node refused for good: "no such room" | It had compared with a neighbour as empty as itself | A node that knows it lost its disk doubts such refusals for ten minutes. A join never gets that answer |
| The same with "not joined", after a wipe and then a power cut (1 seed in 10,000) | The second start found a disk that was not empty | The doubt is noted on disk |
| A wiped gateway, and a wiped home server, forked their chains and broke their own order | The first answer to recall ended the wait, though it came over a link that had never carried the last event | The wait ends early only when every link has answered; at the home server, never |
| A restored phone forked although a neighbour had its last event (a story test, once timing shifted) | Only a hub answered recall. Others just offered the event, and the phone could not tell that it was its own | `Reminder`: whoever knows better answers |
| A restored node signed while its last event was held but waiting | Recall asked "held?" | It asks "placed?" |
| After a fork, a message was shown before the one sent just before it | The device went back to its old branch once that turned up | It stays on the branch that it last signed on |
| With one fast clock in the room, a message sent after a restore came before a forgotten one | The room's time was a mere counter, and both took the same tick | The first event after a start leaps by a second |
| A restarted node answered "catching up" until it was destroyed, 47 s later | It waited up to a minute for a digest, and a hub hears none | A hub asks for one comparison. Only a node that knows it lost its disk doubts a refusal, and a catch-up that brings nothing for a minute holds up nobody |
| A garbled answer to recall kept a restarted node mute | Names were trusted for 40 s | 13 s, unless the disk was empty or the event has come. Later, [a checksum](catch-up.md#a-damaged-answer-to-recall) |
| Two nodes never converged after an attack | Requests to the attacker were retried only after minutes. The likely cause is a round trip inflated by replayed pongs | The round trip is capped at 12 s, which ended it |
| A wiped phone was still empty 300 s after healing | A run of losses outlasted its requests, and then both ends let their digests back off | Up to 40 digests while the counts differ |
| Long messages never arrived (4 seeds in 10,000, as soon as answers had a budget) | With the reserve spent, every answer was the same first pieces, and a request for the rest counted as a repeat | Pieces start at a random place, and an answer that was cut short does not count |
| `faults`, seed 11: p90 13.3 s across the gateway | The hub was wiped and won its seat back, since whoever knows of fewest neighbours stands first | A node that started empty waits four round trips more: 4.1 s |

The audit had one mistake of its own: it held against a node a frame from a unicast peer that had already left, which is
dropped unread. It now ignores those frames.

## What is never generated

The checks are the same as for every scenario. These cases came up, and are left out. Most cannot be passed, but two of the
rules also keep out [cases that could](#a-second-look).

- **A room with no surviving member.** There is no final view, so every message counts as lost. The `desk` is in every room.
- **A node that lost its disk, speaks, and has no useful neighbour for 120 s.** It may refuse only if it is alone, but an
  empty neighbour, or one behind 94% loss, is no better than none. It visits the desk within 40 s, or is silent until all is well.
- **Wrong clocks, a lost disk, and the forgotten message out of reach.** Order is owed wherever a path exists. But a restore
  looks like a restart, which must answer within 15 s, and by then a deaf node, or one in a long burst of loss, has
  heard nothing. Only a right clock could order the two. With wrong clocks such a node stands at the desk, or is silent.
  So does a wiped one, but not a newcomer, who has forgotten nothing.
  **This is a real limit of the product**: both messages are kept, in the same order everywhere, which may be the wrong one.
- **A ban, kick or demotion soon after a start.** After a restart it must be answered promptly. After a restore it must wait
  for all that its author once showed, or its cut withdraws that. The two look alike, and a liar looks like a neighbour
  who holds more. Harbor waits while catch-up bears fruit, and a minute beyond. So these steps are put off until all is
  well if the node lost its disk. `RecoveryTest` holds the wait and its bound. **Also a real limit**:
  a wiped moderator may withdraw a message of the banned user that has not come back to her.
- **A custodian that turns hostile, and a sender that loses its disk.** Both copies are gone, and the checks excuse only a
  lost disk. Where disks are lost, villains are hostile from the start.
- **Steps whose effect the checks cannot count.** An unban of someone who was never banned makes them expect one member
  too few, and its refusal would be without cause. An attacker who joins in order to attack, or who is a moderator and
  bans, changes the state without a step. A chat step in the very millisecond of a start is put after it.

Not fuzzed: a damaged disk and failing reads, which stop the node and have tests of their own in `node`; revocations;
closed rooms; hosted devices; and the Matrix API.

## A second look

Three changes to fault tests were checked by someone who had not written them.

**Frames from a departed peer (`14612d5`): sound.** Only the check of "catching up" reads them. With the frames counted
again, 2 of 1,200 seeds fail, for listings that the node never read. Of 3.9 million frames in 500 seeds the audit ignored
1,143, and these were exactly those that `Sync` dropped. A link may lose any frame.

**The pause in `RecoveryTest` (`871b607`): sound.** Without it the withheld event leaves before the jam and arrives, so the
phone is rightly not behind. With it, the test still fails if the status forgets known gaps. It now asserts its premise too.

**The exclusions (`14612d5`, `ad0fed0`): two were too wide, and two hide bugs.** Each was lifted in a scratch copy.

| Lifted | Seeds that fail | Outcome |
| --- | --- | --- |
| No ban or kick between a power cut and the next | 0 of 9,000, of which it had changed 280 | Removed |
| No ban or kick after a lost disk | 2 of 9,000, of which it had changed 420 | Kept. Both are below |
| With wrong clocks, stand at the desk | 3 of 7,000 | No longer for newcomers. One failure was the stated limit, behind 92% loss. **Two were bugs** |
| Villains are hostile from the start | 5 of 7,000 | Kept. Each time the sender lost its disk, and a neighbour turned hostile |
| A visit to the desk | 1 of 1,200 | Kept. The node was behind 78% loss in bursts |

The desk's membership and the steps that cannot be counted were only read. `ad0fed0` also made the foyer's air better (at most
5% loss, no bursts), gave wrong clocks to a half of the venues instead of two thirds, and let clocks jump only in those.

All four are among `FuzzTest`'s files. The first three were mended [at once](catch-up.md#knowing-that-it-has-caught-up), and the last [later](#the-slow-kick).

| Name | What happens | Likely cause |
| --- | --- | --- |
| `wiped-onto-a-failing-disk` | A wiped phone cannot write for 62 s, beside two holders. Then it signs before its last message is back, and breaks its order | `Recall` forgets the names 40 s after the start, though none could be fetched |
| `empty-neighbour-answers-first` | A wiped phone signs 0.6 s after its start and breaks its order. A holder was in range, at 24% loss | One answer ends the wait for a whole broadcast link, even on an empty disk |
| `ban-just-after-a-pause` | A wiped home server is paused for 32 s with a ban pending. It signs 6 ms after it wakes, and withdraws a message that it had shown | The pause used up the wait. |
| `kick-waits-too-long` | A wiped moderator at the desk is refused a kick for all of 120 s | History came in spurts, and each began the wait anew |

The first two break [the promise](../docs/guarantees.md) of order after a lost disk: a holder was in reach from the start.

## After the new repair, relay and catch-up

Of 10,000 seeds at `3a7af53`, four failed; and so did one of 20 seeds of `custody`. All are mended in `bd599e9`, and each cause has a scenario among the tests.

| Seed | Cause |
| --- | --- |
| 859 | A wiped phone's own event needed one that was lost for good, and it waited the full 90 s although it had all that its neighbours did. It now waits 30 s then |
| 4828 | A bridge had one neighbour 70 ms away and others at 1.3 s. It took every far answer for a queue, and crawled. Each neighbour now has its own `Distance` |
| 6372, 9273 | Under overload a node ignored listings while its own talk waited, and so did not say that it was behind |
| `custody`, 502 | At 30% loss nine receipts in a row were lost, and the meeting ended. Claims now go in pairs for longer, 12 s apart at most, and repeated receipts in frames of their own |

## The slow kick

`kick-waits-too-long` passed by chance at `7a6362d`, and failed again at `bd599e9`. `cf34aad` took it out of the tests and blamed a slow, lossy link. Both were wrong.
The moderator stood on a link of 1.7 Mbit/s with 1% loss, and took 150 s to get 240 events. There were two causes.

**Pacers kept each other at their floor.** Everyone at the desk sent 1 kB/s. At that pace a frame waits half a second for its turn, and pongs waited with it.
The pinger took that for a queue and slowed down, which made its own pongs late. It began with radios that also stood in a slow cell, and lasted as long as there was work.
Now a ping or pong that would wait over 50 ms goes at once, in a frame of its own. It is charged to the pace, and only three may go between two turns (`SlowLaneTest`).
A pong could instead say how long it was held. That was not built: it changes the frame, and gives a liar one more number.

**Any repair began the minute anew.** A neighbour named four events and lost its disk before they came. A ban waits for such events until catch-up has brought nothing for a minute,
but each later message that was missed and fetched counted as catch-up. Now gaps that outlast a catch-up keep their own minute (`Leftovers`). It begins anew if anyone
speaks of them again, and after a pause or time alone. So she never signs sooner than she would have in a silent hall.

The file was run with 200 seeds for the air, to tell design from chance:

| | Kick refused for 120 s | Any promise broken | Signed within a second or two |
| --- | --- | --- | --- |
| Before | 16 | 21 | 72 |
| Pongs out of turn | 4 | 4 | 117 |
| And one minute for all leftovers, which a newer gap could still renew | 2 | 2 | 117 |
| **And a minute for each** | 0 | 0 | 117 |

The longest wait is still 110 s. Seed 1 of `faults`, `hostile`, `gateways`, `crowd`, `rejoin` and `corridor` gave the same figures as before. `rejoin` at 20 kbit/s took a mean of 95 s against 94, on five seeds.

**`nine-receipts-lost`** was moved by the same commit to a test without the audit of the disks, which said that its senders lacked 160 events. The audit was wrong:
they had been destroyed on showing `left`, and it knew only of `destroy` steps. The generator always adds such a step, so this had never shown. The audit is now told
who really was destroyed, and a sender that never showed `left` is still held to everything. The file is back in `FuzzTest`.

## After the Summit's changes

Seeds 30001 to 33000 found two things.

- **30344, mended.** A moderator's phone restarted with a full disk. It could not catch up, so it answered a change of levels with "catching up", for as long as the disk
  stayed full. It now says that it is out of storage (`full-disk-says-catching-up`).
- **32924, open then; it passed at 6803a93, which may be chance.** 22 nodes on Bluetooth connections share a channel of 49 kbit/s that loses a fifth, in bursts. They offer it several times what it carries, and
  frames of upkeep alone keep it full for five minutes after the last event has come. Nothing is lost and the views agree, but the check of the idle air fails. `9554f4f` has the
  same collapse, and only ends it 100 s sooner. Connections have nothing like the broadcast link's rota. Replay it with `./harbor lab fuzz --seeds 32924`.

Seeds 40001 to 50000, at `8e34c24a`, found three more. None loses anything that was confirmed, or leaves views apart.

- **40119 and 48883.** A ban or a change of levels soon after a plain restart has no final answer when the node next goes down, 15 and 54 s later, and nor have the steps behind it.
  The checker allows 15 s there. Both are mended: see [when a ban waits](ban-wait.md).
- **46529, open then; it passed at 6803a93, which may be chance.** An idle cell carries 631 B/s against 560. Not traced.

## Fresh seeds after the fixes to pacing

| Commit | Seeds | Options | Failures |
| --- | --- | --- | --- |
| `b74c21f4` | 810001 to 810060 | `--endless` | 2. In 810011 and 810016, phones lacked events at the end. Both pass on `b232726a` |
| `b232726a` | 820001 to 820040 | `--endless` | none |
| `b232726a` | 830001 to 830200 | none | none |
| `b232726a` | 840001 to 840030 | every extra but `overload` | none |
| `1b5250d3` | 850001 to 851000 | none | none |
| `1b5250d3` | 860001 to 860300 | every extra but `overload` | 1. In 860238 [the lab could not make an attack](bugs/y84-attack-too-long-to-send.md) |
| `1b5250d3` | 870001 to 870300 | `--endless` | 3. In 870144 and 870151 ([Y80](bugs/y80-backlog-has-no-connections.md)) and 870058 ([Y81](bugs/y81-trickle-holds-carried-rooms.md)), phones lacked events of rooms that they had not joined |
| `93cd4a1c` | 880001 to 880200 | `--endless` | none |
| `8dd05dd4` with Y80 to Y84 mended | 880201 to 880600 | `--endless` | none |
| `8dd05dd4` with Y80 to Y84 mended | 890001 to 890500 | every extra but `overload` | none |
| `7db9d505` with Y80 to Y84 mended | 880601 to 881700 | `--endless` | none |
| `eec24d14` | 881701 to 882200 | `--endless` | 1. In 881738 the members caught up in 198.9 s, where 180 are allowed. Nothing was lost, and the views agree. It was not traced, and passes on `52c2f07d` |

All three failures of endless talk were floors with five messages a second in other people's rooms. So the venues of that kind with nine nodes or more were picked from the seeds 871001 to 879000, about 290 in all, and checked only for equal counts of events at the end.
Before the fixes, 4 of the first 60 failed. The later ones showed [Y82](bugs/y82-delay-holds-carried-rooms.md) and [Y83](bugs/y83-child-and-feeder-compare-differently.md). The 24 slowest were run again on the mended code, and two still failed. Both pass on `eec24d14`, which may be chance: see [Y85](bugs/y85-jitter-is-forgotten.md).

Seed 62 with every extra [still fails](bugs/k9-fuzzer-extras.md).
