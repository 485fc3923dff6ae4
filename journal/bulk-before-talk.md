# Bulk work yields before talk is refused

**The problem.** The node's thread has one queue, in the order of arrival. A crowd's sign-ins, joins and first syncs went into it without a bound, and the `LoadShedder` answered the delay by refusing *talk*.

## The options

| | |
| --- | --- |
| Priorities in the node's own queue | Much relies on the node answering in order. Not built |
| [So many every 20 ms, and none while the node is behind](bulk-before-talk.patch) | A rate knows nothing of what a join costs, which is far more on one cold core. It starves sign-ins for as long as talk alone overloads the node, and one user can fill its queue. Never measured |
| A bound on the requests under way | A join may wait 8 s for a proof, and a search on a phone 15 s, with no work done. They would hold their places. Not built |
| **Rounds that the node clocks** | Built |

A round admits up to 64, and ends once 20 ms have passed and the node has answered a question that was queued then. So talk has about one round's work ahead of it.
If a round takes over 200 ms, or readers are that far behind, the next admits four, and each good round eight more. Talk is rationed only from 400 ms.

- **A sign-in waits after its proof is checked,** and not at the door. Strangers therefore never get into this queue, and cannot undo the fairness by address that the checks have.
- **Users take turns,** and organisers, servers and the node's owner do not wait.
- **A request is refused after 10 s, and a stream never,** since it has heartbeats meanwhile.
- **Wrong at first:** the delay that the `LoadShedder` reads is the age of an unanswered probe, and so is nothing just when a round ends. The round's own length is used too.

Catch-up between nodes is not in this queue. Each link has its slices of 50 ms, as before. Nor are stock clients' first syncs, of which 16 are under way at a time.

## What it gains

A home server on one core, with 2,000 readers and 50 messages a second, while all 2,000 join one room in 4 s (`harbor bench clients --joins 2000 --seconds 4`). One run each, side by side on a busy machine.

| | Sends refused, of 215 | Talk: p50, p99 | An announcement's last reader |
| --- | --- | --- | --- |
| Without | 166 | 2.9, 3.9 s | 2.4 s |
| **With** | 0 | 0.47, 1.1 s | 0.8 s |

With 150 a second, 5 s after its start and the joins in 2 s, talk alone had filled the core: 155 of 263 were refused without it, and 118 with it.
TLS handshakes come before this queue, and each joiner makes one.
