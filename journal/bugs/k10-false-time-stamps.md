# K10. A stranger's false time stamps could slow all of a radio's connections to a crawl

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `FalseStampsTest`, and the tests with liars in `RateControllerTest`
- **Cost:** at most one ping a second, while one peer's stamps deny a queue that the others have shown for 5 s, or keep denying shorter ones; no change of format

**How it showed.** In a model of one channel, two peers of three feigned a queue of 2 s for 25 s in every 30. While they did, the node sent at 2% of what the channel carries. A steady lie is learnt as a long path ([T1](t1-longer-delay-stops-wifi.md)), but this one never was.

**Cause.** Stamps are not authenticated, and a node took the median delay of its last three peers. A stranger with two connections is that median.

**Fix.** Taking the least delay instead would let one liar hide a true queue. But a round trip can be lengthened only, since a ping's serial cannot be guessed. So a peer whose stamps deny a standing queue is pinged (`QueueCheck`).
After two prompt pongs, its stamps count instead of the median, until a pong is late or five are missing. Peers that deny the queue take turns, so liars cannot keep an honest one from being asked.
In the model, the node now keeps over half of the channel. A node whose only peers are liars is slowed only in what it sends to them.

Pinging at every disagreement was tried first. Honest peers disagree whenever a queue builds up or drains, and the catch-up after `BasinTest`'s rush then took 108 s instead of 79.

The fix has been shown only in that model, and not with a stranger in a simulated venue. [Forged beacons](k10-forged-beacons.md) have their own account.

**Review.** Thirteen rhythms of the lie were tried in the model. Liars who pause every few seconds are never checked, since the check takes 5 s and two pongs. The node then kept between 11% and 99% of the channel, and about a quarter at 3 s on and 3 s off. A shorter wait is what the fix had tried first. The check also trusts an honest peer that is in other air: see [Y75](y75-free-air-of-one-peer-hides-a-queue.md).

**Short lies.** Disputes now also count in sum (`DenialRecord`). A peer that has denied six more queues than it has confirmed, over five minutes or more, is pinged through the liars' pauses too, and stays trusted through them.
Of 28 runs with a feigned queue of 2 s, in 14 rhythms on two media, the node then used the whole channel in 26 from the tenth minute on. Before, it kept between none and 73%.

An honest peer in other air shows a node just what the honest peer beside two liars does, so only the duration tells them apart. With 10 s or two minutes in place of the five, honest peers in `BasinTest`'s rush got such a record.

In the other two runs the rate had fallen to its floor within the five minutes, and stayed there, as it did before. The model then has a sample only every 2 s, which may be the cause. Since a low rate [recovers sooner](y93-summit-on-connections-ends-unfinished.md), the one of them that is a test passes.
A feigned queue of 400 ms can also be learnt as the path. The two liars then hide the true queue, and the model's sender overran the channel in 5 runs of 28. Nothing was tried against that.

**Since [one queue](../one-queue.md).** The pings and records are gone. A peer that keeps denying the queue is simply exempt from the rate, which passes all these rhythms. It has still been shown only on a model of one channel.

**Since [the rate has gone](../no-rate-for-bluetooth.md).** Stamps set no pace. `FalseStampsTest` holds with windows too.
