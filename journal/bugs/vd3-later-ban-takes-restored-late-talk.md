# vd3. A later ban withdrew late talk that a server had restored

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.soDoesWhatCameLateAndWasRestoredAfterAKickOrAnUnban`
- **Cost:** none

**How it showed.** Sam said five things on an offline phone, and was kicked from a closed room, or banned and unbanned. The home server restored them. A later ban from a cut-off hall withdrew all five.

**Cause.** These are two more cases of [ui4](ui4-ban-undoes-a-pardon.md). Its fix took talk that *came* under a ban for talk that was *said* under one. And `LateTalk` gave up under any ban.

**Fix.** The first goes by when the talk was said. `LateTalk` now leaves out the acts that were made after the talk had come, as every other reason to restore does. Talk that comes after a ban still gains nothing from an earlier kick.
