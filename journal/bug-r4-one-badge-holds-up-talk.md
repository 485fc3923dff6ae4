# R4. One badge can hold up everybody's talk on Bluetooth for 20 minutes

- **Status:** partly fixed
- **Test:** `HeldUpTalkTest.aModeratorsTalkIsNotHeldUpByTheFloodThatSheBanned`, `PlacingTest.aBanDoesNotWaitForWhatItsCutKeeps`; `HeldUpTalkTest.talkIsNotHeldUpByAFloodThatEndsInTheFarFuture` is expected to fail
- **Cost:** a ban may now come before the messages that it keeps, which are then hidden until their chain's last one arrives
- **Known issue:** a member with a modified client can end a flood with an event far in the future, and later messages in that room then show on a phone only once it has the whole flood, which took 20 minutes for 5 MB on Bluetooth; nothing is lost, Wi-Fi is quick, and other rooms do not wait for it.

**How it showed.** A badge gave the home server a chain of 5 MB. A moderator banned it, and her ban and her next message reached the hall after 1,500 s. If the chain ended at the latest free time, everybody's next message took 1,233 s.

**Cause.** A ban waited for the tips of its cut. And an event can go past the latest free time only by naming an event that is there already, and so needs that event's whole chain.

**Fix.** A ban is placed without its tips. It names singly what other users depend on, so that no guest falls meanwhile. That half of the reproduction passes. A kick or a demotion still waits for its tips.

The other half is open. Events have a bounded size, so there is a last time. If any time could be declared freely, one event could take the last, and nothing could follow it. So a late time needs a proof, and the attacker chooses how long that is.
Within this format a node must either fetch the proof or leave the far event at the bottom. What was weighed:

- *Never naming another's event for time's sake.* This passes the test. But all honest events then pile up at the latest free time, in no order. Honest times need a cap below it.
- *Such a cap,* which ignores events beyond a large gap in time. Not built. A reply must come after its target, and an event after its author's previous one. So whoever answers the far event stays beyond the gap for good, and her later talk comes after everybody else's. That trades a delay for a wrong order.
- *Left to try:* the cap, with replies to such an event refused; or an order by causality, with times only to break ties, which changes the format.
