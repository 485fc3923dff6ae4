# P34. On guest Wi-Fi, a hall whose only gateway is full can fall into islands for minutes

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `FailingNeighbourTest.phonesOnGuestWifiTalkPastAGatewayThatIsWipedAndThenFull`; `HostileItemsTest.aTrueClaimStandsThoughThePeerAsksForItsOwnEvents`
- **Cost:** none

**How it showed.** In the outside check, with seed 4405. A gateway was wiped, and 12 s later was full for three minutes. Half the deliveries between its hall's phones took over 95 s, and the slowest 154 s.
Messages crossed the hall in bursts, up to a minute apart. In seed 4402 the gateway had 56 s to recover before it was full, and the median stayed at 0.1 s.

**Cause.** Since [P5](p5-y7-full-neighbour-is-relied-on.md), a full gateway says that it cannot store, and its phones turn to each other. `PeerHealth` took a `Recall` item for a sign that the peer had restarted, and forgot that claim.
But a node that is recovering a lost disk repeats its `Recall` every 8 s while it has gaps, and one that cannot store never fills them. So within 8 s of each claim the phones relied on the gateway again and parted from each other,
until it repeated the claim up to a minute later. The pace of the local network's search, which was suspected first, is not the cause.

**Fix.** A `Recall` no longer takes the claim back. Nothing needs to: on Wi-Fi and on the internet, where the claim counts, a peer that restarts comes back on a new lane.
In the simulator, 3 to 6% of the talk was in time without the fix, and the test's 1 s check passes with it.
Seed 4405 was run again with real processes, and the gateway was full 5 s after its wipe. No delivery within a hall took over 27 s, and "a path is used" held in all 1,907 cases.

**Review.** `HostileItemsTest`'s case fails without the fix. The code was read for a claim that outlives the fault: a node that can store again says so several times, and a claim lapses after five minutes. No new run was made.
