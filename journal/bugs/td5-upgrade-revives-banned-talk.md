# td5. After the upgrade, an unrelated act revived what an old ban had withdrawn

- **Status:** fixed
- **Found by:** an attack on the guard and on version 4 of the rules
- **Test:** `KeepTest.whatABanWithdrewBeforeAnUpgradeStaysWithdrawn`, `soItDoesInAStoreThatIsFilledAnewThoughATipOfTheBanIsLost`
- **Cost:** none

**How it showed.** Someone else was promoted, and abuse from before the upgrade showed.

**Cause.** Any governing act has a server look at the whole room, and it could now overrule old bans too.

**Fix.** A server notes its last arrival at the upgrade, and restores nothing under a ban that it had by then.

**After a salvage or a lost disk** that note is gone, and every act has only just come. So a home server restored backdated talk under any old ban with a lost tip. The 15 minutes, and a kick's day, now count from the act's own time if it is older than the store. To do so for every act would give up the talk behind a ban that was long on its way.

A new server also restored an author's deletion under an old ban (ug4). It now leaves that alone if both are older than its store (`KeepTest.aNewServerRestoresNoDeletionThatTheOthersLeftUnderABan`).

That guess and the note were each wrong for some server. [A mark in the ban](ui2-late-server-revives-a-deletion.md) has replaced both.
