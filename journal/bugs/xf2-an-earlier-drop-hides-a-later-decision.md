# xf2. An earlier "Set aside" at a gateway that is cut off keeps a later "Put up" off the screen

- **Status:** fixed, but between two hosts that each have a way home
- **Found by:** an outside test of the fix of [cx6](cx6-screen-leaves-for-a-deleted-question.md), which caused it
- **Test:** `watcher.test.ts`, "a question that is put up"; `ScreenTest.itGivesTheOrderOfEachLastMarkSoThatALaterOneCanOverruleAnotherHosts`
- **Cost:** about 170 bytes in a screen's answer for each question and poll that it asks about

**How it showed.** A screen at East showed a question. West's line was cut, and a chair set the question aside there, so the screen dropped it. Later a chair put it up at East. East answered that it was up, but the screen left it out until West's line was back. By the code, a poll behaves alike, and if West never returns the item stays off until the screen is reloaded.

**Cause.** The screen takes any host's word that an item is undone, and `Undone` lets only a host that holds that act overrule it. A host's answer names the act but not its order, so an earlier mark beats a later one.

**Fix.** A host gives the id and order of each asked item's last mark, in `marks`. The screen keeps every act that any host has named for an item, and the latest mark that left it on. A later mark overrules a mark, and never a deletion or a sanction. Keeping only the last act that it had heard would have let a mark replace a deletion, and a second mark then bring the question back.

**What is left.** A screen never leaves a host that has a way home. If two home servers are apart and each has a gateway, the screen moves to the one with the earlier mark and stays there. The first test had that story, and is still a `todo`. A review found that it had been changed to a host that is cut off, and it is back beside the new cases. The fix to try is to leave a well host for another whose `decided` is later in the same talk.

**What would fail.** The answer's `decided` is the order of the chair's last decision on any item, so comparing it would bring a question back whenever she decided something else. Taking the word of the screen's own host alone brings back cx6, where a deleted question stays on the screen, which is worse.
