# op4. Erasing a person left what she wrote under an earlier badge

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.theFolderErasesHimUnderEachOfHisBadges`, `soDoesADeskAndHisMessagesThenLeaveTheFolder`; `DeskIT.theAppErasesSomeoneUnderTheBadgeThatADeskReplacedToo`
- **Cost:** the app asks once more for each further badge

**How it showed.** Her lost badge was replaced. `venue revoke --erase` on the new one left her name and her messages under the old.

**Cause.** It erased one number. So did the app, and a desk knew only its own replacements.

**Fix.** Now [the history ties a person's badges](../one-holder-many-badges.md), and all three erase each of them. The command and a desk list them in their question, and the app asks about each.

**Not chosen.** Letting the app erase whatever badges its host names. A hostile host could then have an organiser's browser erase anyone.
