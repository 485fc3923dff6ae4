# vc2. Erasing an impostor in the app stranded his victim

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.anImpostorWhoIsErasedAloneInTheAppLeavesHisVictimFree`, `OneBadgeEachTest`
- **Cost:** none

**How it showed.** An impostor got a replacement, and was banned and erased. The desk listed his victim's badge to be retired, and refused to replace it. With a ban from a room (vc2b), her next badge inherited it.

**Cause.** The app asks about each badge, but nothing read the answer: his badge stayed her current one.

**Fix.** That of [VC1](vc1-who-had-a-badge-was-guessed.md). A desk's replacement that is erased while another badge of its holder is not counts as an impostor's. The app's question still names all badges, so an erasure that was interrupted can go on.
