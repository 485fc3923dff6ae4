# Answering stock clients off the node's thread

**The problem.** Each `/sync` took 58 µs of the node's thread, so an announcement to 10,000 polls held everything up for 0.6 s. The workarounds for stock clients ask the live history at every step.

| Option | Why, or why not |
| --- | --- |
| Cache more on the node's thread | A third of the time is each user's own push rules, and one thread stays the wall |
| Run every step on a snapshot of the history | Each of a dozen workarounds would be rewritten, for cases that are rare |
| **Publish only plain talk** | Chosen. New messages that came in order need no workaround. The node reads them once, and each loop joins the parts and counts what is unread. Anything else takes the user's bookmark away or ends the room's tail, and the node answers as before |

`PlainSyncTest` compares the two answers through random stories. It found that the shared reading had no membership, which put every room under `leave`, and that it counted a follower twice.

## What each change gains

10,000 stock clients, 100 messages a second, eight cores of an EPYC. The rows of each pair ran in turn. A star marks a run whose host was short of processors.

| | p99, ms | An announcement's last reader, ms |
| --- | --- | --- |
| On the node's thread | 1,837\*, 509, 563 | 2,092\*, 596, 644 |
| Plain talk on the loops | 398\*, 248, 336\* | 359\*, 302, 274\* |
| | | |
| The same | 227\*, 174, 207 | 180\*, 191, 190 |
| **And 64 polls at a time between reads of the sockets** | 181\*, 130, 156 | 278\*, 299, 294 |

Slices let sends pass: their confirmation's p99 fell from about 180 ms to 70. The announcement pays for it.
A sync costs 140 µs of the whole server, so eight cores make about 55,000 a second. At 1,000 messages a second, 21% of sends were refused, down from 64 to 70%. Those runs also ran out of the benchmark's sockets.
With several home servers, talk in a busy room often comes late, and so goes to the node. That was not measured.

## A hall votes

    taskset -c 8-31 ./harbor bench clients --gateway --cores 0-7 --clients 3000 --joins 3000 --votes --stock 0.2 --seconds 6 --warm-up 4 --rates 50

With 600 stock clients among 3,000 voters, talk in other rooms waited up to 15 s. A browser signs its vote between two requests, so votes come out of order, and each late one ended the room's tail.
All 600 then went to the node, whose work for a sync grows with the votes since the last one. So the longer its queue, the dearer each answer.

- **A late reaction is plain.** Its place does not show, and the node never had a room read again for one. Both paths now ask `LateLines`, and the parts are joined in order.
- **The tail has 256 KiB.** 64 were a third of a second of votes.
- **Reactions are not judged by push rules** unless the user has a rule that could make one notify. That was two fifths of the node's thread. A voter's own ballot no longer has her room counted anew.

| Three seeds, in turn, on a quiet EPYC | Before | After | Limit |
| --- | --- | --- | --- |
| The screen is right after the last vote, s | 12.0, 3.2, 2.1 | 0.48, 0.52, 0.37 | 2 |
| Other rooms' p99, s | 15.5, 7.4, 4.6 | 0.50, 0.39, 0.29 | 1 |
| Sends refused | 82, 13, 1 | 0, 0, 3 | 0 |

The first two changes alone were tried only on an overloaded machine. There the room's tail no longer ended, and the p99 stayed at 12 to 15 s, since voters and late talk in other rooms still send some syncs to the node. The third was not measured alone.
The gateway now uses seven cores and sends 220 MB a second, where it used three and fell behind. In the third run the quicker polls reached the limit on requests from one address, which the benchmark's clients share, and that refused the three sends and 3,688 polls.

A late *message* still ends its room's tail, and so does every join: while the 3,000 join, the p99 is 0.4 s, and the worst wait 3 s.

## What did not help

- **After a restart.** Browsers' talk no longer waits for the 9.5 s of recall, and a large server opens 256 streams at a time. With 15,000 readers neither showed: they take longer than the hold to come back, and the next seconds are slow, we think because the code is cold. The p99 was 0.7 to 0.8 s with none refused before, and 0.9 to 1.9 s with 0, 7 and 164 refused after. Why it is worse is not known. The delay by which sends are refused is now read live, which may be stricter.
- **A gateway on one core.** A direct buffer for each write gave 66, 105 and 115 ms against 134, 54 and 53, on a noisy host, and was taken back. In its first half minute the compiler takes a fifth of the core, but after a minute the p99 is still 53 to 62 ms. The system call that writes is 43% of a profile.
