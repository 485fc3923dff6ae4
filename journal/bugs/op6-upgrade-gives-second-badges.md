# OP6. After an upgrade, ordinary lists gave everyone a second badge

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `VenueMakeTest.aRowThatIsCorrectedKeepsItsBadgeUnlessThatCouldBeAnothers`
- **Cost:** none

**How it showed.** The new reader knew more headings and tidied spaces. So the same list gave other keys, and everyone was both new and no longer listed.

**Cause.** The register has each name and email as they were read then.

**Fix.** As for [OP7](op7-corrected-accent-gives-a-second-badge.md). Also, someone who was known by name keeps her badge when she gains an email, and a badge that has only her surname is hers if nobody else under that email has it.
Keeping the old reader beside the new was rejected, since it would mend only this one upgrade.
