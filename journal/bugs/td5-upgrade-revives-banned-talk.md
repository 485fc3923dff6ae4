# td5. After the upgrade, an unrelated act revived what an old ban had withdrawn

- **Status:** fixed
- **Found by:** an attack on the guard and on version 4 of the rules
- **Test:** `KeepTest.whatABanWithdrewBeforeAnUpgradeStaysWithdrawn`
- **Cost:** none

**How it showed.** Someone else was promoted, and abuse from before the upgrade showed.

**Cause.** Any governing act has a server look at the whole room, and it could now overrule old bans too.

**Fix.** A server notes its last arrival at the upgrade, and restores nothing under a ban that it had by then.
