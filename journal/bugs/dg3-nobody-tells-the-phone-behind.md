# dg3. A phone behind a relay was not told that the relay had been cut off

- **Status:** fixed
- **Found by:** an outside test of phones that start with only their own rooms, in the simulator
- **Test:** `StrangersBetweenTest.aPhoneTwoStrangersAwayFromALineLearnsThatItWasDown`, `PartialPhoneTest.aPhoneThatOnlyListensLearnsThatItsRelayWasCutOff`
- **Cost:** an alert of about ten bytes to each child, at most every 20 s. Alerted phones sweep as often as under talk

**How it showed.** A stranger's line was down for 50 s, in which one thing was said. The phone behind that stranger showed it four to seven minutes after the line was back.

**Cause.** The stranger swept only its own rooms. The phone's parent had not changed, and its own store had not grown, so it rested for ten minutes.

**Fix.** A partial node sends a *loss alert* to those behind it, and they pass it on (`LossAlerts`). It does so for a new stream, after 10 s with no upstream, when its upstream's lead over it changes, and when it gives up an event. A sweep that was under way when the alert came no longer cancels it.

**What failed.** The first form alerted for every new parent, at most once in two minutes, and kept a phone wary for that long. Quiet crowds change parents all the time, so two fuzzed venues went over their idle limits, one by 23%.
To hold every gap to a minute was not tried: it has the same cost everywhere, for ever.

**The same fault elsewhere.** A stranger's answer about a user's invitations let a phone rest for half an hour, though a server was in reach. A gateway that knew itself behind the home server answered as a keeper. Both are mended.
