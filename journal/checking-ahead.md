# Checking signatures ahead of the node's thread

**The problem.** [The arrival](where-the-time-goes.md) takes five times its limit, with one thread busy on each server.
A browser that signs in and joins a room costs every server five curve operations of about 100 µs: two keys are validated, and three signatures checked.

We took it that these ran on the node's thread alone. **That was wrong:** `PooledNotary` already spread a group's checks over all cores. But it learnt of them only as the commit began, and storing is quick. So the node's thread did its share of them, and the other cores then rested while it committed and told everyone.

## The profile

6,000 browsers arrived at a home server, and a gateway had their events from it, on one busy machine. Each JVM was told that it had four cores. These are shares of the node thread's processor time, by async-profiler. JFR lost two samples in three.

| Per cent | The browsers' host | The other server |
| --- | --- | --- |
| *Milliseconds for each browser* | *1.3* | *0.75* |
| Signatures | 10 | 26 |
| First syncs | 21 | 1 |
| The commit | 9 | 10 |
| Telling sync and the readers | 16 | 24 |
| Placing the events | 4 | 6 |
| Drafting and allowing a join | 8 | 1 |

The rest is in parts of under 3%.

## The options

| | |
| --- | --- |
| Another Ed25519 | BouncyCastle takes 96 µs for a signature, with the server's options too, and about 125 with a phone's. OpenSSL 3 takes 137 on the same core, and [does not keep our rule](../docs/protocol.md#12-signatures) |
| Tables for the venue's key, a quicker test of the subgroup, or batches | They might halve the work, but would be curve arithmetic of our own, where any difference splits the history. Not built |
| Store an event one turn after it is heard | Sync takes an event that is at hand for one that it has. Whether a node could then call itself up to date too soon would need a proof. Not built |
| **Begin the checks before the node's thread has the frame or the request** | Built, as `Notary.foresee` |
| **An enrolment remembers that it was found genuine** | Built. A sign-in's was checked at the door, and then again |

A stream's frame is read a second time, on the network's thread, and its events are queued for the pool. So are those that a browser uploads. The node asks for every verdict as before, and is given a remembered one only for the same id, key and venue. An id covers the signature and all that it signs.
The key of a room event is a guess from the device's last event, and a wrong guess only wastes a check. At most 2,048 events of up to 1 kB wait, the rest are left to the node, and its own group goes first. The simulator has its own notary, which ignores all this.

**Cost.** A copy of an event that a server has long held is now checked once, on another core, if it comes on a stream. The verdicts and the guesses take up to about 6 MB in a venue of 30,000, by estimate.

## What each gains

A new gateway fetched those 12,661 events from the home server. This is processor time from its start, with the two builds in turn. The new one also had [the cheaper passes](store-passes.md), which have next to nothing to read here.

| Seconds | The node's thread | The pool |
| --- | --- | --- |
| Before | 2.53, 2.94, 2.40 | 2.58, 2.62, 2.49 |
| **Checking ahead** | **1.80, 1.73, 1.64** | 3.35, 3.22, 3.02 |

Signatures went from 36% of the thread to 9%. In the live arrival, one profile of each, they went from 26% to 13% at the other server, whose thread was often free and so took a frame before the pool could. At the host they went from 10% to 1.5%. Of that, 5.7 points were the enrolment's second check, and the rest joins.

**We have no figure for the arrival's length.** In runs of the old and the new in turn, others' work took the machine's load from 20 to 100, and the arrival took 22 to 62 s with either. Where it overran its plan, the shares missed each other's talk and the check failed, with the old build too. In the other runs it passed.

## Phones

A phone checked everything on its node's thread, and now has the pool too. A phone process with eight cores joined a room of 24,411 events, and fetched it from a home server. That is one run of each.

| | The node's thread | The pool | It had all within | Its memory's peak |
| --- | --- | --- | --- | --- |
| Before | 8.6 s | | 15 s | 119 MiB |
| **With the pool** | **4.9 s** | 3.7 s | 10 s | 124 MiB |

The work is the same, so this gains nothing where many phone processes fill one machine. No real phone was tried.

## What stands in the way

- **The limit** is the five operations, which for 30,000 browsers are 15 s of one core on each server. The node's thread has about 0.55 ms for each of another server's browsers besides, in a JVM that is still compiling, and no part of that is over a tenth.
- **Only streams are read ahead.** Frames on the venue's own network are deflated against earlier ones, so only sync can read them. A gateway that has its events from a hub checks them as before.
- **A first sync** makes the same lines for each reader of a room, which is a fifth of a host's thread in the arrival.
