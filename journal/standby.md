# PostgreSQL, and a standby home server

**The problem.** A second home server must take over within 10 s of the first one's death or freeze, with nothing confirmed lost and never two writers.
Two writers would sign as one device, and fork its chains and its guests'. The figures are in [performance.md](figures-of-earlier-builds.md#takeover).

## Who writes

One row holds an epoch, a holder and an expiry by the database's clock. `Lease` has all its SQL. The options below were weighed, and only the last was built.

| Option | |
| --- | --- |
| A session's advisory lock | A frozen process keeps its connection, and so its lock, for ever |
| A lease that the writer checks before it commits | It can freeze between the check and the commit |
| `idle_in_transaction_session_timeout`, to free a frozen writer's locks | It misses one that froze while being sent an answer, and hits a healthy one that is slow |
| **A fence that locks the epoch and commits in one round trip; the successor ends its predecessor's connections** | Safety needs no clock, and no extra round trip |

The epoch is the row's key and the fence takes `FOR KEY SHARE`. So a claim waits for a commit that is under way, and a renewal does not.
The lease is 4 s, renewed twice a second on a second connection. That leaves 6 s for a start, and rides out a pause of 3 s. Other lengths were not tried.

The fence stops writes, but a server that thaws can still answer from memory. So each answer and each frame first checks the lease by the server's own clock.
Without that check, `FailoverIT` fails at its first freeze. One that froze just after the check still sends that one answer, which was committed before.

## A lost connection ends the term

If the answer to a commit is lost, the commit may have taken place. The node would go on from memory that lacks it, and sign the same place in a chain again.
Reconnecting would need a way to settle that. Instead the whole node is closed and built anew from the database, by the path that a standby takes anyway.
It costs clients a fresh `/sync`.

## The hold on sends

After every start a home server holds its sends for 9.5 s, in case it was restored from a backup. With the lease that is 13.5 s, which is too long.
So a holder notes in the lease that it has settled, along with the database server's start time and the table's file number. A restore changes one or the other.
That note was first written by the lease's thread, just after the first confirmation. `PostgresIT` once killed a server at that moment, and the takeover took 14.3 s; the race was found by reading, and not reproduced. The first confirmation now waits for the note, for half a second at most.
If both still match, the successor does not hold. A database that was only restarted looks restored, and costs the 9.5 s.

The first version made the note once the node had *caught up*, and looked once a second. Reading it again showed the gap: a server that confirms messages,
but is alone or has only just begun to, left its standby the whole hold. The note was then made in the turn in which the hold ends.

That went too far. After a restore the holder may know that it is behind, and only in memory. Its standby took over with no hold, had met nobody yet, and signed for a guest
whose last message was still with a gateway: a fork. `HostedTest` shows it. So the note now waits, after the hold, for the first turn in which no neighbour is known to be ahead.
A holder that is alone makes it at once. If it learns of a restore only later, and then dies, its standby can still fork a guest's chain, as any host may that has nobody to ask.

## Keys stay out of the database

Guests' keys are derived from the server's key and a salt in the store, so that a copy of the store signs nothing. Putting the key in the database would make
a standby easier to set up, and every dump a secret. So `keys/` is copied by hand, and the lease remembers whose it is: a wrong standby fails at once, not on the day.
The URL lies in `keys/` too, or a start that forgot `--database` would be a second writer, on SQLite.

## Finding the standby

Trying addresses in turn would add the 5 s that a frozen server's handshake takes to the 6.5 s in which a gateway notices silence. So all are dialled at once.

## What went wrong

- **The plans.** With table scans turned off, the queries were assumed to be fine, and the benchmark agreed, since it pages no room. A test that counts the rows read
  showed 52,104 for 2,000 events: planned on empty tables, every page sorted its room's whole remainder. Turning sorts off made the look-up by transaction id walk
  all own events instead (22,244). That query was rewritten, and the test now passes under 4,000, before and after `ANALYZE`. Listing the waiting events still walks the index of ids; it is rare.
- PostgreSQL refuses a NUL in a text, and any client can put one in a transaction id. Texts are escaped, and the store's contract has the case.
- The first test of a frozen transaction's locks passed without the code that frees them: the "frozen" holder's keeper was awake, and hung up. It now uses a connection that really does nothing.

Taking away the fence, its lock, the ending of old connections or the escaping each fails a test.

## Not done

- All of it ran on one machine, over loopback. Each event costs about five round trips, so a distant database will be much slower. Statements are not batched.
- TLS to the database, a real balancer, a browser across a takeover, a full database disk and PostgreSQL's own replication were not tried.
- The standby is cold: it reads the store only once it has the lease.
