# R21. Whoever is removed or demoted 33 times loses what they said before the first

- **Status:** open
- **Test:** `LimitsTest.talkSurvivesAnyNumberOfDemotionsThatHadSeenIt` (expected to fail)
- **Cost:** none measured
- **Known issue:** the 33rd ban, kick from a closed room or demotion of one user in one room withdraws what they said before the first, and a room that was closed 32 times cannot be opened again; use a new room before that.

**How it showed.** These are among the prices in section 9.2 of the protocol. No honest run has met them.

**Cause.** Each event is held against every later cut of its sender, and each join against every later closing. One badge can sign 700 of those, and another 2,400 joins, and a resolution may take 12 walks. That is 20 million checks of a cut for one pair of badges,
where the bound for a whole batch is 20 million steps for each badge. So some limit is needed. Beyond it a cut must keep nothing: if it were ignored, an accomplice could put 32 harmless kicks ahead of a real ban.

All are far from honest use. One user must be banned, kicked from a closed room or demoted 33 times in one room, or one room opened and closed 32 times, which is refused openly and loses nothing.
The end of a room's time takes 2¹⁹ steps, which are thirteen hostile allowances, and no honest clock comes within 2⁴⁹ ms of where the steps begin. It loses nothing either, and [R4](bug-r4-one-badge-holds-up-talk.md) says why there must be a last time.

**Fix.** Not built. An honest cut keeps all that the one before it kept. So the 33rd and later cuts could keep whatever the 32nd does, as long as each keeps the tips of the one before: that is one check for each cut, not for each event.
`Admissions` would also have to stop holding such joins against each new cut.
