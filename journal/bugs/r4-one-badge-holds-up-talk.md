# R4. One badge could hold up everybody's talk on Bluetooth for 20 minutes

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HeldUpTalkTest.talkIsNotHeldUpByAFloodThatEndsInTheFarFuture` and the three cases after it, `PlacingTest.aBanDoesNotWaitForWhatItsCutKeeps`, `FarTimesTest`
- **Cost:** a change of protocol; an author who must pass a hostile far event signs one more event of about 115 bytes, and names up to 12 ids; 12 hostile badges can take a room's last time, where it took 13 and all their allowances

**How it showed.** A badge gave the home server a chain of 5 MB. A moderator banned it, and her ban and her next message reached the hall after 1,500 s. If the chain ended at the latest free time, everybody's next message took 1,233 s.

**Cause.** A ban waited for the tips of its cut. And an event could go past the latest free time only by naming an event that was there already, and so needed that event's whole chain.

**Fix.** A ban is placed without its tips. It names singly what other users depend on, so that no guest falls meanwhile, and [as much of the talk as it can](r81-ban-is-inexact-until-its-tips-come.md). A kick or a demotion still waits for its tips.

If any time could be declared freely, one event could take the last, and nothing could follow it. So a late time needs a proof, and the attacker must not choose how long that is.
A **time credit** is a small event that needs nothing and states an amount, up to a limit for each badge. An event may go beyond the free time by the sum of the credits that it names (section 4 of the protocol).
As in a vector clock, each badge has its own term in that sum. The attacker can use up his own, and can name everybody else's, but he cannot raise theirs. So an honest author names what he could have named, raises its own term a little, and is past him.
Its message then needs at most 12 small events, whatever lies behind his. The old ways to a late time remain valid, so old histories keep their order, and one credit covers all that a badge can climb by them.

An author whose key is on the node signs the credit itself. For a browser the host does, at most 512 times for each user in a run, so that no guest can spend the host's allowance.

Both halves of the reproduction pass. `FarTimesTest` lets two badges take the latest time by every means, and holds that honest talk passes them and needs none of their events.
Whoever answers the flood's last message still needs the flood. What two badges can still do, if one of them overdraws, is [R71](r71-talk-waits-for-an-overdrafts-proof.md).

**Considered, and not built.**
- *Not following far events.* They would stay at the bottom of the room for good. And whatever the limit, the attacker takes it, so honest events end up beyond it and stop following one another.
- *A limit that moves with the clock.* A node with a fast clock would follow further than the others allow.
- *An order by causality.* Two messages could then swap when a third arrives.

**Review.** `FarTimesTest` was run with 60 steps and fresh seeds, in batches and with restarts, on SQLite and PostgreSQL too. No order of arrival made nodes differ, and honest talk always came last.
One badge could still hold up talk by overdrawing afterwards, which was [R80](r80-one-overdraft-holds-up-talk.md). A flood also delayed a ban's hold on backdated talk, which was [R81](r81-ban-is-inexact-until-its-tips-come.md).
