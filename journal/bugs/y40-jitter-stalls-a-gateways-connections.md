# Y40. A second of jitter on Bluetooth connections made a gateway starve its hall

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `StrainedConnectionsTest.aGatewayFeedsItsHallThoughTheDelayVariesByASecond`, `soItDoesForOtherCrowdsAndDelays`, `RateControllerTest.soItDoesForOneWhoHasManyPeersWaiting`
- **Cost:** a node whose delay has stood well above its aim for 15 s holds its backlog to 1,000 bytes a second until that ends, or proves to be the path

**How it showed.** `lab fuzz --endless --seeds 770014` ended with 20 views that differed, three minutes after the talk had stopped, on a channel that was mostly empty. Cut down to a gateway and ten phones, 795 of 945 messages had not reached everyone at the end.

A sweep showed more. It has 58 halls of 3 to 25 phones, on Bluetooth connections or on Wi-Fi without multicast, at three messages a second. At 30 s the jitter rises to between 0.4 and 2.3 s, or the round trip to between 0.9 and 5 s.
All that was said by 150 s must be shown within a minute. 18 halls failed, and eight of those did not catch up at all.

**Cause.** `PathDelay` learns a delay only while the node holds back, which `SharedChannel` takes to mean a rate under 1,000 bytes a second. But the controller's step for fairness balances its cuts, at a rate that grows with the number of peers and the round trip.
So the node never held back, never learnt the delay, and took the channel to be congested for good. On Wi-Fi, a delay that had been learnt was also worn down, since one window of samples in many has no long one by chance.

**Fix.** The node now makes the experiment that tells a queue from a path. When the mean delay has stood above one and a half times the aim for 15 s, it cuts its rate step by step to 1,000 bytes a second, whatever the number of its peers.
Those who share a true queue see it too and do the same, so it drains, and the cuts end. A delay that stays is learnt as before. Four smaller changes go with it:

- Once the delay has proved to be the path, the rate goes back to what was being sent before it rose.
- Under jitter, the queue is read from the mean of the last few frames.
- A window of samples lowers what was learnt only with a margin for its spread. What was learnt is dropped when the mean has fallen to a quarter of it.
- Only a long delay that is steady, as an overflowing queue is, needs 60 s to be learnt instead of 30.

Calling a higher rate harmless for a node with many peers was tried first. That takes a true queue for the path, and was dropped.

Seed 770014 passes, and so do all 58 halls of the sweep, the slowest in 45 s. `real-phones` ends with equal views, and caught up in 101 s on the last run, which had other fixes too.

**Review.** 194 random halls of 3 to 22 phones were simulated, on Bluetooth connections and Wi-Fi without multicast. The round trip stepped up and down as far as 5 s and the jitter as far as 4 s, with restarts, pauses and full disks. Nothing was lost and no views differed. Of the 98 that were also run before the fix, two failed then, and the mean p90 has fallen from 41 to 27 s.
