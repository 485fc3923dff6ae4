# 3,000 clients at 100 events a second

[The last trial](many-guests.md) stopped at 5 messages a second. `harbor bench clients` goes on: [the figures](figures-of-earlier-builds.md#a-server-under-a-crowd-of-clients).
Its loop is open, since a generator that waits for answers sends less just when the server stalls.

## Step by step

One run each, of 30 s, on a machine with a load of 30 to 50 on 32 cores. So only large differences count.

| | All first syncs | p99 | Refused |
| --- | --- | --- | --- |
| Before | 214 s | 36.6 s | None: it only got later |
| Lazy members, turns by user, readings of the store shared | 7.2 s | 6.0 s | 50% |
| No query for "official" in each sync; a young generation of 64 MiB, not 4 | 3.7 s | 1.6 s | 13% |
| The optimising compiler | 3.2 s | 1.2 s | 1% |
| Each event put into JSON once; larger survivor spaces | 2.3 s | 0.45 s | None |

The profile named each next step. One query for the room's creator was most of a sync's time on the node's thread. Then JSON was 58% of all samples.
With 4 MiB, every long poll outlived the young generation, and there was a full collection every 2 s.

## Choices

- **A user rests after a sync**, up to 250 ms in a crowd. So the syncs a second are bounded by the users, and not by messages times readers. It costs about 125 ms at the median.
  A large answer earns a longer rest, which is what tames a greedy guest. Rests go by bytes and not by time taken, so that a pause of the collector punishes nobody. No other length was tried.
- **Sends are refused when readers wait.** Sends are cheap, and were confirmed in 8 ms while readers were 18 s behind. So the signal is the readers' queue.
  It guards only a node's own readers: what comes from other nodes is never refused. A connection too many is told so too; it used to be closed without a word.
- **A sender comes with each sync that has a line of theirs.** That nearly doubles the bytes, but the node remembers nothing about a client, and a lost response loses nothing.
- **Lazy loading would have let impostors in.** The app adds the badge's number only when it knows two members of one name. So the node gives a namesake with each member.
- **A token is looked up before its key is derived**, so a made-up one costs two reads of a note.

## Wrong guesses

- That lazy members would make a restart cheap. Each first sync was still 489 kB, since followers ask for 1,000 lines. They now get 50 after a break: 50 kB.
- The last trial held that the JVM's options only treat a symptom. That was true of first syncs, but not of thousands of live polls.

## Left

- The first seconds after a restart miss the targets: the code is cold, and every client reads its history again.
- 35 MB a second is much for a venue's uplink. JSON is not compressed. No crowd was tried over HTTPS, or on PostgreSQL.
- All sockets share one thread. That is the likely limit at 600 a second, but it was not profiled there.
- The rule for names that look alike is written twice, in Java and in TypeScript.
