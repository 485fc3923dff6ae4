# ug7. A mute that had long been lifted withdrew restored talk for good

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.norDoesAMuteThatWasLiftedBeforeTheTalk`
- **Cost:** none

**How it showed.** Someone was muted and unmuted beyond a split, talked later, and was then banned. His talk was restored, and went again when the mute arrived.

**Cause.** [A marked `KEEP` yields](td1-second-ban-changes-what-is-restored.md) to an earlier mute that it does not list. The server did not sign again, since the talk cited the levels from before the mute, and the ban ruled out a pardon.

**Fix.** Talk also came in time if its author could post then. Moderators are offered it likewise, in case that server is gone.
