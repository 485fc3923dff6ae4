# ui2. A server that was off during a ban of the last release revives a deletion that the ban had withdrawn

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.aBanFromBeforeTheUpgradeIsFinalAtAServerThatHadMissedIt`, `whatABanWithdrewBeforeAnUpgradeStaysWithdrawn`, `soDoesWhatAKickWithdrew`
- **Cost:** 20 bytes in each ban and kick. A ban from a phone that has not been upgraded is final, as it was

**How it showed.** At `06b0d33a`, Sam was banned while one gateway was off, and deleted the evidence in a cut-off hall, which did not count. After the upgrade that gateway was switched on, and the evidence was deleted everywhere.

**Cause.** A server takes for final the bans that it held at its upgrade, or that are older than its store. This one is neither.

**Fix.** A ban now says under which rules it was made: its cut has its room's id among the talk tips. No server overrules a ban without that mark, even if a marked one follows it. Both guesses are gone, and so is [ui1](ui1-new-store-restores-no-older-deletion.md).

A kick had the same fault, since a server that got an old one late gave it a new day in which to restore 32 events. It has the mark too.

**What failed.** A note of the last arrival at the upgrade ([td5](td5-upgrade-revives-banned-talk.md)), and then the age of the store. Each describes one server's past, and the question is about the ban's author.

**Considered.** Earlier releases could not read a new field, and would ask their neighbours for a made-up id. They hold the room, and as a talk tip it keeps nothing, so they judge a marked ban as before.
