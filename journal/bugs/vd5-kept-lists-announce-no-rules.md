# vd5. An old node judged a listed sanction otherwise, and was not told to upgrade

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.soDoesAKeptList`
- **Cost:** none

**How it showed.** A ban overtook its subject's talk, and the rest was lost. With the same events, the home server showed 108 messages and a gateway of `06b0d33a` showed 107, without asking for an upgrade.

**Cause.** [The kept lists](r83-ban-of-a-heavy-talker-hides-a-few-events.md) left the home server nothing to restore, and it announced version 4 of the rules only when it restored.

**Fix.** A server also announces that version when it places a new kept list.
