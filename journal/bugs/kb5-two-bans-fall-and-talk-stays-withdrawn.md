# KB5. Two bans that undo each other leave talk withdrawn

- **Status:** open
- **Found by:** [random histories](../testing-the-rules.md)
- **Test:** expected to fail: `HonestHistoriesTest.norDoTwoBansThatStrikeEachOthersGrounds`
- **Cost:** none
- **Known issue:** two bans that undo each other's grounds can both fall, and still leave talk withdrawn. A moderator can restore it.

**How it showed.** A creator opened her room from two devices across a split, and an organiser on each side banned her. Both bans fell, the openings stayed struck, and one message was withdrawn.

**Cause.** Striking must end, so what a fallen ban has struck is not given back.

**Fix.** None yet. A server looks for talk to restore only after an act that is accepted, and was made to look after an organiser's rejected one too. That was taken out, since no story on whole nodes could be made to need it: with organisers who were not members before, one ban always stood.
