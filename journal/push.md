# Pushing syncs to the app

## The problem

With 3,000 long polls a server had a p99 of 361 ms at 100 messages a second, and refused sends from 300, with half of its cores idle.
Each reader's answer was worked out on the node's thread, each change looked at every waiting poll, one thread wrote all sockets, and each user rested 250 ms after a sync.
Each visible page also probed its host every 2 s, on a second connection.

## The roofline

15,000 readers in 1,000 rooms, of which the nth has an nth of the first's members, make 445 deliveries of a message. That is six times the 75 of even rooms.
At 1,000 messages a second that is 445,000 deliveries of 1.1 kB, or 500 MB a second, which is more than a gigabit line carries.
A core makes 118,000 plain writes a second to loopback sockets, so eight make 940,000. With TLS and all the node's other work we make 393,000 lines on 6.9 cores, some of them in one write.
In a profile the system call is 44% of a loop's time, TLS 13%, and finding the readers 9%. An announcement to 15,000 takes six loops 21 ms at that ceiling.

## What was built

- **One reading for all.** After a commit, `Publisher` reads each touched room once, with the `RoomReader` that answers `/sync`, as a member who has sent nothing and ignores nobody. Each loop gets that once, and writes it to its own readers.
- **One rule for every exception.** A stream for which the shared reading would be wrong is dismissed, gets an ordinary sync from its cursor, and is admitted again. That covers the sender, whoever ignores the sender, a change of membership, deliveries, account data, sealed rooms and the end of a session.
  `FollowingTest` compares five streams with five polls through random splits and moderation.
- **The cursor** is a position in the feed and the store's arrival number. That number is a sum over the ids of all the events held, so it names a set, in whatever order it came. It holds after a restart, where a first line is then 6 kB instead of 39, and at any host that has once held the same set.
  Elsewhere each room is read again, which loses nothing. Home servers that all take writes will seldom hold the same set at a peak. They should put each other's arrival numbers into the cursor, which is opaque to clients. That is not built.
- **Newcomers to a room of over 250 are only counted.** Telling 5,000 of each other is 12.5 million lines, some 12 GB.
- **Lines of JSON in one response,** read with `fetch`. `EventSource` cannot send a token in a header, and a WebSocket needs settings in nginx. Neither was built. Through nginx 1.22 with only `proxy_pass`, lines and heartbeats came at once, with and without gzip.

## What each change gains

5,000 readers, 333 rooms, 300 messages a second, TLS, browser keys, eight cores of a quiet EPYC. Three runs in turn, of 10 s after 10 s of warming up. In the first, the host was short of processors.
All are from before [the store's change](store.md).

| | p50, ms | p99, ms | Refused | Cores | Sign-ins, s | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`fc5f3757`), polls | 865, 738, 652 | 2,230, 1,720, 1,598 | 1,761, 271, 11 | 2.0 to 2.2 | 13.8, 7.8, 9.0 | 590 to 680 |
| Polls, without the walls | 149, 69, 42 | 814, 396, 165 | 74, 0, 0 | 3.5 to 4.5 | 4.8, 3.5, 3.2 | 2,450 to 2,770 |
| **The stream** | 34, 12, 10 | 76, 36, 34 | 0 | 2.5 to 3.5 | 4.7, 3.5, 2.9 | 750 to 990 |
| The stream, with the JDK's TLS | 10, 11, 10 | 35, 34, 31 | 0 | 2.6 to 2.9 | 6.7, 5.7, 4.5 | 1,070 to 1,110 |
| The stream, with the serial collector | 10, 11, 11 | 47, 50, 44 | 0 | 2.4 to 2.6 | 3.0, 3.4, 3.3 | 500 |

The walls are the rest, the scans of all polls and of all tokens, the one loop, 16 answers at a time, and the small heap. They were not timed one by one.

BoringSSL gains no latency at that size, and was nearly dropped. With 15,000 readers, in one run each, it does: at 2,000 a second the p99 was 284 ms with none refused, against 602 ms with 785 refused, and all were back 8.1 s after a kill, against 12.3 s.
It signs on the event loop, so RSA keys stay with the JDK, whose handshakes run on other threads.

A draft used to be signed with a placeholder key. That was 25% of the node's thread in a profile, and is now 3%.

## At full size

[The manual](figures-of-earlier-builds.md#a-server-under-a-crowd-of-clients) has the last runs. The earlier ones with 15,000 readers, each of 10 s after 10 s of warming up, were worse:

| | 1,000 a second: p50, p99, ms | 2,000 a second |
| --- | --- | --- |
| The stream, on the old store, with the JDK's TLS and signed drafts | 493, 1,433 | 48% refused |
| With the new store and unsigned drafts | 53, 127 | 125, 602; 4% refused |
| With BoringSSL too | 37, 142 | 69, 284 |

Not measured: 30,000 readers on two hosts, which needs a second process of clients; a home server with gateways at this size; and ejabberd or InspIRCd in the same run.
Why sign-ins are slow after the first start on a filled store is not known. The home server may be signing receipts for all of it.

## What failed

- **A profile misled us.** Starting the flight recorder in a running server throws away its compiled code, so the JDK's AES-GCM showed as 30% in plain Java. We took that for the cost of TLS. The profiles of the draft and of the loops were taken so too, and are rough. Start the recorder with the JVM.
- **A stream's clean end was first taken for no failure.** A page then went on sending to a dead host for a quarter of a second, which `MovingIT` caught. Taking it for a loss then flashed "Cannot reach Harbor". Now the page looks for a host at once, and says nothing until a try has failed.
- **`/sync` is still read on the node's thread.** The workarounds for stock clients ask the live history at every step, so they cannot run on a snapshot without a rewrite. It now makes 17,000 a second, up from 2,700 before the store's change and a query that was dropped.
  Unread counts are 30% of that thread, and reading rooms 27%. An announcement to 10,000 polls therefore takes 0.6 s.
- **A line is 1.1 kB,** where the trial's was 405 bytes, since it has the sender's membership too. Leaving that out for readers who have it needs two forms of each part.
