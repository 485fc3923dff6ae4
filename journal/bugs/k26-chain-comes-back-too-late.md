# K26. A restored host forks a guest's chain that takes over 150 s to come back

- **Status:** no fix exists
- **Found by:** a review of the faults that the documents admitted
- **Test:** expected to fail: `HostedTest.aChainThatTakesLongerThanTheBoundToComeBackIsNotForked`
- **Cost:** none
- **Known issue:** A gateway or home server that was restored from an old copy waits for its guests' later messages for 150 s at most. If a guest with a stock client writes after that, and before they are back, the device's chain forks. Nothing is lost and the final order is right, but for a while the new message can be shown without earlier ones. Let a restored host catch up before guests use it.

**How it showed.** It is what [P26](p26-guests-fork-in-a-steady-catch-up.md) left. The host has neighbours that hold the guest's last post, which does not get through within the wait.

**Cause.** [A node that can store refuses a lawful message for 150 s at most](k6-refusals-without-end.md).

**Why no fix exists within that bound.** An event names the one before it in its chain by its hash, so only a host that has learnt of that event can continue the chain. Until then it can refuse, or sign after an earlier one, which is a fork. It cannot sign as a new device, since it does not keep the badge's secret. A link can lose an event for any length of time, so one of the two promises must give way. A fork loses nothing, and a refusal without end can be forced by a stranger's false counts, so the bound stays.

**Review.** The argument was read by someone who did not write it, and no gap was found.

**Could guests wait for the home server?** Its word, unlike a stranger's, is true, so it was proposed to hold their writes while [its count is unmet](../behind-the-home-server.md). But the line can fail just after the count has come, and a slow one can take hours. The hall would be silent for all that time, to spare a fork that loses nothing. [P31](p31-restored-alone-after-a-jump.md) has the argument. The acts that could lose something, those with a cut, do now wait for that count.
