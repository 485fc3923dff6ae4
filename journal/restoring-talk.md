# How a server restores talk

**The problem.** A kick, a demotion or a revocation withdraws all that its author had not seen, because a late message and a backdated one are [the same bytes](bugs/p2-kick-drops-earlier-messages.md). Under faults that was 18 of 18 earlier messages in one run. A server that received the message in time knows the difference, and `KEEP` lets it say so. This is how it decides.

## When did the server have it?

| Option | Why, or why not |
| --- | --- |
| It had it before the act *arrived* | It needs no clock. But a hall that is cut off would vouch for all that a demoted announcer says there for an hour |
| The talk's own time is before the act's | Its author chooses that time |
| A time for each event, in the store | It is exact, but adds a row or a column for every event |
| One time for each second | A message and a kick 50 ms apart could fall either way |
| **One time for each commit, by arrival number** (`ArrivalLog`) | Chosen. It is exact, takes about 12 bytes for each commit, and is found by a binary search over pages of 16 |

An arrival number is also a checksum, so a log that a salvage has made meaningless is noticed and begun anew.

A gateway that boots offline may have a wrong clock. When its time is first confirmed, it moves that run's entries by the error. Without that, a clock that was an hour fast vouched for nothing.

The act's time is its place in the order less the room's lead, and no earlier than its wall clock if that is lower. The order is free of a moderator's known clock error, and the wall clock of a room's lead, so each covers the other.

The design also asked that the server was not catching up when the talk came. That would have left out all that a gateway gets just after a start, or while it is [behind the home server](behind-the-home-server.md). The condition matters only for an act that is dated in the future, so it is applied only there.

## Which act withdraws it?

No one act need. A ban can void a promotion, on which an invitation rested, on which the message did. So `WithdrawnTalk` does not look for the act. It resolves the room again without the acts that came later and were made later, and asks for the verdict. Talk with the same later acts shares one resolution.

## Whose talk is looked at?

The engine reports changed verdicts only for rooms that were open before the act came, which after a restart is none. So each accepted power event has the server look at everyone whom the room's acts can have affected: the sanctioned, the demoted and those whose join is rejected. It reads their last 1,024 events, for 16 people in a turn. The rooms that it still owes a look are noted in the commit of the act, so a crash forgets none.

## Avoiding a storm

- A cut can overtake the talk that it names, and hide earlier talk for a moment. The server waits a minute for those tips. A new gateway that fetched a ban, an unban and 200 messages signed nothing.
- Where the moderator was the one cut off, every server had the message. A gateway leaves what came from the home server to that server for 30 s. With three gateways one `KEEP` was signed. A random delay for all was the other choice, but the usual witness is the only one, and its users would have seen the message vanish for that long.

## What a `KEEP` must not do

- **Bring back a deleted text.** The author's deletion may have come after the act. It is listed whenever its target is restored, unless it came late and [gives a reason](attacking-keep.md).
- **Give a demoted user a voice.** A `KEEP` that releases a message from its lost link also restores it. A demoted user could hold back a link, and have a second badge react. So only talk that would be accepted anyway is released. That was [not enough in a hall that is cut off](attacking-keep.md), and such a `KEEP` now restores nothing.
- **Make a receipt false.** A receipt stands for a device's earlier talk too, and released talk is placed without that. `LinkGaps` withholds receipts from there on until the link has come, or for ten minutes: an author who still has the link has sent it by then, and one who has lost it must not wait for ever. This is kept in memory only.

## The waits that stay

A cut can now be widened, so its waits for a catch-up looked needless. None was deleted. A `KEEP` restores no act, yields to a ban, lists 256 messages of one person at most, and needs a server. The revocation that withdrew 641 messages would still have lost 385.

## What it costs a server

A server now judges all talk, and logs each commit's time. `harbor bench clients` ran `97b06091` and the new build in turn, with seeds 1 to 3, 8 rooms of uneven size, and a home server with four gateways.
The figures are the home server's processor time for each message, in milliseconds, with its clients' syncs and its compiler included. Every reader got every message, once and in order.

| Workload | Old | New |
| --- | --- | --- |
| 40 clients, 100 messages a second, for 25 s after 25 s of warming up | 8.5, 8.4, 8.3 | 8.2, 9.8, 10.0 |
| 20 clients, 300 a second, for 45 s after 5 s | 3.3, 4.7, 4.6 | 4.7, 5.4, 5.1 |
| The last 15 s of those runs | 3.6, 4.0, 3.6 | 4.8, 4.0, 3.5 |

The medians of the first two rows are 17% and 11% higher. The machine's 32 cores had a load of 40 to 120, and the old build alone varied by 40%, so these runs rule out only a gross cost. In the worst pair the new build also served 80% more syncs.
In two pairs of three the gap was gone in the last 15 s, which suggests that it is in warming up.

A profile of the new build at 300 a second had 514 samples: 19 in verdicts of any kind, 5 in restoring talk and its log, and 97 in checking signatures. So nothing was changed.
These runs have no cuts, so they do not measure the search for talk to restore.
