# Where the time goes

## The questions for rented machines

1. **Does the whole venue keep its promises on the gateways that the manual asks for?** It [failed on gateways of one core](venue-on-one-core.md). With its phones and its crowd it needs 200 cores, and one machine cannot cut a disk's power.
2. **What gives first** when the rate and the joins go beyond the target?

## The check

The benchmark could not read a server with two million events in its three minutes. A busy server gives one user 256 kB a second (`ReadThrottle`), and the reader took pages of 1,000 stored messages from every lively room.
It now asks for one message more than the run has sent to the room, and waits a minute for each request. On one machine it timed out before, and then took about 35 s.

## The runs

On seed 6601, with the changes of [the long backfill](long-backfill.md), the check passed. The p99 of talk to phones was 0.9 to 2.7 s in twelve stages.
