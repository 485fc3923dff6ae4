# K26. A restored host forks a guest's chain that takes over 150 s to come back

- **Status:** partly fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `CutGuardTest.aGuestOfARestoredGatewayWaitsForHerOwnChainHoweverLongAndNobodyElseDoes`; with phones alone, the limit: `HostedTest.aChainThatTakesLongerThanTheBoundToComeBackIsForked`
- **Cost:** such a guest can be refused for longer than 150 s, and each other waits for one poll in each room
- **Known issue:** a restored host with no other server in reach waits for its guests' later messages for 150 s at most. A stock client's new message can then show for a while without earlier ones.

**How it showed.** It is what [P26](p26-guests-fork-in-a-steady-catch-up.md) left. The host has neighbours that hold the guest's last post, which does not get through within the wait.

**Cause.** [A node that can store refuses a lawful message for 150 s at most](k6-refusals-without-end.md).

**Why no fix exists within that bound.** An event names the one before it in its chain by its hash, so only a host that has learnt of that event can continue the chain. Until then it can refuse, or sign after an earlier one, which is a fork. It cannot sign as a new device, since it does not keep the badge's secret. A link can lose an event for any length of time, so one of the two promises must give way. A fork loses nothing, and a refusal without end can be forced by a stranger's false counts, so the bound stays.

**Review.** The argument was read by someone who did not write it, and no gap was found.

**Could guests wait for the home server?** Its word, unlike a stranger's, is true, so it was proposed to hold their writes while [its count is unmet](../behind-the-home-server.md). But the line can fail just after the count has come, and a slow one can take hours. The hall would be silent for all that time, to spare a fork that loses nothing. [P31](p31-restored-alone-after-a-jump.md) has the argument. The acts that could lose something, those with a cut, do now wait for that count.

**Fix, where a server can be asked.** The host need not wait for the whole count. While it is behind another server, it [polls the servers](../../docs/cuts.md) for that guest's last events in the room before her device first writes there. She alone waits, and only until those have come, or until a minute after the server that named them has gone.

The argument above still holds where only phones have her events, since their word may be false.

At first that held after every start, and a guest who had said one thing on another device waited for minutes (ug2). It was then kept to a store that is known to be old, which left out a disk that is rolled back as a whole: the test's second case forked the chain.

The poll now asks about the one device. A missing event of a device whose key is here proves a loss, so the poll runs in the first catch-up after any start, and refuses nobody else (`CutGuardTest.afterAPlainRestartNoGuestWaitsBeyondTheBound`).
