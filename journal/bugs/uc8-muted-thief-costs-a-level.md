# uc8. A theft's victim lost her level if the thief was muted

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `ReplacementBadgeTest.sheGetsTheLevelThatSheHadBeforeTheThiefWasMuted`
- **Cost:** none

**How it showed.** A moderator's badge was stolen, muted and replaced. The new one had level 0, with no note.

**Cause.** The fix of OP1 skipped the mute, and so handed on no level at all.

**Fix.** She gets the last level of that badge that was no mute. A demotion to 0 is still handed on, since nothing tells whether the thief earned it.
