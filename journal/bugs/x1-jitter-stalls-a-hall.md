# X1. After some jitter or one early pong, or in a row of slow radios, a Bluetooth hall showed no new message for as long as the talk went on

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UnevenLinksTest.aRowOfSlowRadiosKeepsUpWithLongMessages`, `EarlyPongTest`, `PacerTest.jitterIsNotTakenForAQueue`, `SlowLaneTest.catchUpHasAShareHoweverMuchTalkWaits`
- **Cost:** on a lane that is full, talk gives up to one frame in five to catch-up and one in eight to comparisons

**How it showed.** A gateway brought three messages a second into a hall whose round trips varied by a quarter. After one newcomer had caught up, no phone showed anything new. Four Android radios in a row did the same without jitter.

**Cause.** `Pacer` compared each pong with the least round trip that it had ever seen, so ordinary pongs were late, and the pace fell to its floor for good. Part of the talk then went as catch-up, which `Outbox` served only when no talk waited, so every author's chain kept a hole.
On a slow radio, the frames that the radio itself holds were enough to make a pong late. And an answer that waited in the sender's queue for longer than a round trip was asked for and queued again.

**Fix.** There are four parts.

- `RoundTripCeiling` works out the longest queue that the node's own frames could have made on a link of 16 kbit/s. Once the pace is below that rate, any delay beyond this is the lane's, and no longer counts as late. It is forgotten as the round trips fall, or when ten pings in a row are lost, as in a queue that overflows.
- A radio that is known to be slow is allowed the time of the frames that it holds.
- Every priority has a share of the frames.
- A request is not answered again while the first answer may still be in the queue.

A first version let the learnt delay fade with time. Each fading cost a whole fall and recovery of the pace, and a path that had grown longer was used to a sixth, so it was dropped.
The pace still falls once before the delay is learnt. At a round trip of 5 s it takes about two minutes to climb back, at 10% to 25% a round trip.

Both reproductions now hold on seeds 1 to 5: the hall showed all messages within 12 s, and the row of slow radios kept up.

**Review.** The row of slow radios holds on a fresh seed, and `PacerTest` fails without the ceiling. Connections have another controller, which had the same stall: see [Y40](y40-jitter-stalls-a-gateways-connections.md).
