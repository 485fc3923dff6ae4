# Y21. Under heavy talk, what a phone has carried for others can be slow to leave it

- **Status:** open
- **Test:** `BusyVenueTest.aPhoneThatIsNoMemberHandsOverWhatItHasCarried`
- **Cost:** none measured
- **Known issue:** While the venue is busy, messages that a phone carries in from a room that it has not joined can take a minute and a half to reach the members. They do arrive.

**How it showed.** The test passed at first, and took 92 s, against its limit of 60 s, after later changes to sync. Before rooms were compared, those messages were lost.

**Cause.** Not found. The time fits the slow round through all carried rooms, so naming them to the feeder (`Unreported`) may have failed.

**Fix.** Naming them again after each change of the basin's name made no difference, and was not kept. Next, trace when the phone gets its feeder, and what becomes of the names.
