# CN8 (FI1). After a restore or an outage, an alarm that had ended was pushed

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.anAlarmThatComesLateWithItsEndIsNotPushed`, `norIsOneWhoseEndCameFirst`, `LateNewsTest`
- **Cost:** what reaches the home server over 5 s late is pushed 2 s later at least. While the server is catching up, it waits for up to five times its lateness, and ten minutes at most

**How it showed.** "Leave the building" was pushed as urgent by a restored home server, and as a usual announcement after a split, though it was over.

**Cause.** A push was worded when its event was placed, in the middle of a catch-up too. Three special cases then tried to call it back.

**Fix.** A push names only its event, and `Wording` reads the history before each attempt. That replaces all calling back. What comes late waits in `LateNews` until the server has caught up. A message that was ever pinned as urgent is told of as urgent or not at all.

**What was rejected.** Holding everything while the status says "catching up" would delay a live alarm, and would let a liar silence all pushes. So live talk never waits, and the wait is bounded.

**What stays.** A restored server cannot know what it pushed after its backup, so it pushes again what still stands of the last six hours.
