# Several active home servers

## The problem

Half of a large venue has only a browser, and one home server was all that they had outside the halls. Its death cost them a start and a stampede, about 13 s, or 4 to 10 s with a standby on PostgreSQL, which is then the one thing that must not fail.
The graph needs no leader, so several servers can take writes. What had to be decided was everything around it.

## Who links to whom

| Option | Why, or why not |
| --- | --- |
| Every gateway dials two or all home servers | A freeze costs it nothing. But each event comes down the venue's one line two or three times for each of 40 gateways until sync has learnt which copy is first: up to 12 Mbit/s at 50 messages a second, against 4. And a gateway's proof that it is level with home is made with one speaker. Reasoned, not built |
| **One stream, and a second only on silence** | Chosen. After 2.6 s without a byte the gateway dials the others, and leaves only if one answers, so a bad line loses nothing. Sync sees one peer go and another come, and needed no change |

The home servers have a full mesh, on a link of its own. On the listener's link they would have shared their turn with 4,096 phones, and sync would have learnt "worth pushing" from a mixture of gateways' events, which are news to a sibling, and the third server's, which are not.

## One proof for two needs

A returning server must know that it holds everything, and a browser that moves must be given what it lacks. Sync's "level" means two equal digests, which at 1,000 events a second is a matter of luck. A cursor was a checksum of a set, and two busy servers seldom hold the same set.

Both needs are the statement "I hold all that you held at your number n". Each server reads the other's ids in order of arrival, 20 bytes an event, and moves a mark. It serves when its marks are recent. It writes its marks into each cursor, and the next host goes on from the greatest number there that it knows.
The mark is a note in the same store, so it goes back with an old disk.

Not chosen:

- **Hints of four bytes,** which need no read of the store. With two million events, one in 2,000 would match a wrong event, and a mark would pass an event that was not there.
- **Sending the events with that log,** in place of sync. It would be a second way to replicate, which lacks waiting events, proofs of overdrafts and receipts. Sync proved quick enough: a p99 of 64 to 85 ms across three servers.
- **No repeats at all.** The dead server has shown events in its last milliseconds that it never told anyone of. So a reader may be given the last 200 ms again, under the same ids, which the app has always taken as replacing its copy. The benchmark allows one such repeat after a move, and no second copy under another id.

## What the marks in the cursor gain

10,000 readers, 1,000 a second, in turn on a quiet EPYC. These are the second and third runs of each.

| | Killed: last reader back, s | Latest message, s | Frozen: last reader back, s | Latest message, s |
| --- | --- | --- | --- | --- |
| Without marks: every room is read again | 1.4, 1.4 | 4.4, 4.3 | 2.5, 2.7 | 4.0, 4.7 |
| **With marks** | 1.2, 1.1 | 1.2, 1.2 | 2.3, 2.2 | 2.4, 2.2 |

In the first run the host was short of processors. With marks the readers were back in 1.4 and 2.5 s. Without them the peaceful stage had not ended after a minute. We think that readers moved on false alarms and did not fill their gaps, but did not find out.

## Stock clients

| Option | Why, or why not |
| --- | --- |
| Copy hosted keys, sessions and transaction ids to all | A server can commit a message and die before it has copied the transaction id. The retry elsewhere is then a second message, and a fork of the device's chain. To prevent that takes consensus on every send. Every server could also read the user's private talk |
| Pass requests on to the owning server | It hides the names, and fails just when it is needed |
| **Stay with one server, at its own name** | Chosen, as for gateways. A restart costs the client a few seconds of retries. Whoever needs more for stock clients has the standby |

## What failed

- **Serving is not yet signing.** A server with a new disk passed the proof in 2.4 s, and then refused 21 sends, since its recovery still waited for sync's own proof. The marks now end a recovery, but only against a sibling that is not recovering itself.
- **The herd knocked at the third server.** Readers whose spare took over a second asked the next, which made them sign in. Sign-ins were 30% of a profile of the move. Other home servers are now asked only once the spare has failed, or after 3 s.
- **Sixteen new streams at a time** is 500 a second on a node that makes 30 turns a second. A large server now takes 256. This was not timed by itself.
- **15,000 readers** did not fit into the benchmark's 20,000 sockets, with a connection to a spare for each talker.
