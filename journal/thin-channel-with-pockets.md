# A backlog on a thin channel, with pockets

`StrainedConnectionsTest` gives twelve phones 600 s for 75 kB, on 32 kbit/s with 27% loss. After [the changes for a rush](broadcasting-a-rush.md) one of its 16 seeds missed, with a mean of 545 s. The older sync also misses one with the same events, at a mean of 554 s.

**What happens.** An author in the middle of the floor hears everyone's connections, so its own frames wait for minutes. That looked like the cause. But the time follows the channel: 486 s at 36 kbit/s, 331 s at 48 and 160 s at 96.
So the limit is the 2.2 MB on the air, of which a copy for each phone needs 1.2. Letting that author speak sooner would not shorten it.

| Tried, on the same 16 seeds, with a miss counted as 620 s | Mean, s |
| --- | --- |
| Gather small frames on slow Bluetooth connections, as on Wi-Fi | 552 |
| Use the broadcasts for catch-up | 556 |
| Take one peer's long delay for congestion | 579 |
| In a jam: no talk or repairs on the broadcasts | 556 |
| In a jam: everything keeps to the rate | 612 |
| In a jam: no second copy for four minutes | 559 |
| In a jam: fewer pings and small frames; later requests | 572; 561 |
| Those two, with no broadcasts and no second copies | 555 |

None helped, so none was kept. Left to try: deflate what a feeder owes, and keep a phone from getting one event over two connections.
