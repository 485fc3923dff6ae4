# P38. A restored node said that it was catching up for as long as people with a slow clock talked

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `LostRoomClockTest.slowClocksThatGoOnTalkingDoNotKeepItCatchingUp`
- **Cost:** a doubt that arises over a minute after a room's clock was found to be lost no longer makes messages wait

**How it showed.** With real processes. Somebody at a gateway whose clock was two minutes slow wrote once a second. Another gateway was restored, refused first posts for a minute, and said that it was catching up until the talk stopped.

**Cause.** In [P30's fix](p30-restored-node-adds-a-slow-clocks-error.md), no event counts as on time for 30 s after a doubtful one. Each event of the slow author was therefore doubtful, renewed those 30 s, and opened a new question.

**Fix.** Only an event that is really late, or leaps ahead, starts those 30 s, and a neighbour who vouches for the clock ends them. The wait for a room ends after a minute in any case. Live talk in a room that was quiet at the restore starts none.
