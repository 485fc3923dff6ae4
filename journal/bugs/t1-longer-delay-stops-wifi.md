# T1. When the delay of connections rose and stayed, messages took up to half an hour on an empty channel

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UnevenLinksTest.wifiWithoutMulticastGoesOnWhenItsDelayRisesAndStays`, `RateControllerTest.delayThatIsNoQueueHoldsTheRateDownOnlyForAWhile`
- **Cost:** a real queue that stands for 30 to 60 s although a node holds back is taken for the path, and that node then holds back less

**How it showed.** Thirty phones on Wi-Fi without multicast, whose round trip went from 20 ms to 1.2 s, or began to vary by a second. Bluetooth connections did the same.

**Cause.** `OneWayDelay` reports all delay beyond the least as a queue. `SharedChannel` was then congested, and held even wanted talk to about 100 bytes a second. The least delay was learnt anew only by a drift of 0.2 ms a second, or after three minutes without one quick frame.

**Fix.** `PathDelay` sets apart the delay that stays above one and a half times the aim for 30 s (60 s if it is over 1.2 s, as in a queue that overflows) while the node is not pressing. It is lowered to the longest of the latest samples, and dropped when its jitter goes.
If the delay grows again it is not added to, but tested anew from nothing, so that a real queue cannot creep up to an overflow. This also ends the crawl of catch-up after a step of 300 to 500 ms.

A stranger who forges a steady queue is now learnt as a long path. One who keeps changing the forged delay is [checked by a round trip](k10-false-time-stamps.md).

The reproduction now holds in all three forms, on seeds 1 and 2.

**Review.** The reproduction holds on a fresh seed. [Y40](y40-jitter-stalls-a-gateways-connections.md) is a delay that the shared channel still failed to learn, and [X30](x30-small-delay-starves-carried-rooms.md) another.
