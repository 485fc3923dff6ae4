# K6. A node that had lost its disk could refuse all writes for as long as it was alone

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BoundedWaitTest`, above all `underRandomFaultsNoRunRefusesForLongerThanTheBoundAndNobodysOrderBreaks`
- **Cost:** a device whose own events are not back within the bound now forks its chain, which changes no order; a wiped moderator who is alone for 15 minutes can ban, and so withdraw what she had seen

**How it showed.** A replaced gateway refused its guests after a restart, still an hour later. A wiped phone that was cut off half way refused its user after 24 hours. [N6](n6-restarted-gateway-mutes-guests.md) and [X5](x5-false-counts-mute-guests.md) are the same fault.

**Cause.** `Readiness` had a patience for each reason to wait, and being alone, a new connection or a neighbour's claim renewed it. It could not simply give up, since only the wait kept a forked message in order.

**Fix.** The order [no longer depends on the wait](k7-p6-order-after-a-lost-disk.md), so the wait can end. All reasons to refuse a message now share one allowance of time in each run, and nothing renews it.

| Who waits | For how long in all |
| --- | --- |
| All guests of a host together | 60 s, or [150 s while an old store gets its history back](p26-guests-fork-in-a-steady-catch-up.md). Not at all at a wiped host that is alone and has seen no gap |
| The node's own user | 60 s, or 150 s while the device's own events keep coming back |
| A ban, kick, demotion or closing, at a recovering node that is alone | 60 s, or 15 minutes if it has seen that others hold more |

We first allowed everyone 60 s. But on one Bluetooth link the longest chain of `NewcomerTest` takes up to 118 s to come back, and that fork is worth avoiding. The time runs whether or not anybody asks, so someone who comes late does not wait anew.

A message whose room, join or target has not come back cannot be signed at all, and is still answered with "catching up". A wiped node that has met nobody also still says in its status that it is catching up, which is true.

Three tests asserted a refusal after 4 to 10 minutes, and now assert it within the bound. Both cases of the reproduction are in `BoundedWaitTest`, with shorter waits.

**Promotions (from K9).** A change of levels that lowers nobody withdraws nothing, and nor does opening a room. After a plain restart neither waits for catch-up any more: `aPromotionDoesNotWaitForTheCatchUpAfterARebootAsABanDoes`. Fuzz seeds 923929 and 104 now hold, with the extras that showed it.

**Review.** The test over random faults fails on 6 of its 12 seeds without the limit for the own user, and on 11 without that for guests. It measured only each unbroken refusal, and now adds up all those of a run, as the promise says. Twelve more seeds add freezes, full disks and clocks that are set back during a reboot. The bound also let [guests fork too soon](p26-guests-fork-in-a-steady-catch-up.md), which is mended. The three changed tests asserted a refusal that this bug's fix must end. They keep their other assertions, and `BoundedWaitTest` holds the order once the wait is over.
