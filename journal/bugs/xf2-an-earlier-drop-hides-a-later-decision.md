# xf2. An earlier "Set aside" at a gateway that is cut off keeps a later "Put up" off the screen

- **Status:** open
- **Found by:** an outside test of the fix of [cx6](cx6-screen-leaves-for-a-deleted-question.md), which caused it
- **Test:** `watcher.test.ts`, marked `todo`
- **Cost:** none yet

**How it showed.** A screen at East showed a question. West's line was cut, and a chair set the question aside there, so the screen dropped it. Later a chair put it up at East. East answered that it was up, but the screen left it out until West's line was back. By the code, a poll behaves alike, and if West never returns the item stays off until the screen is reloaded.

**Cause.** The screen takes any host's word that an item is undone, and `Undone` lets only a host that holds that act overrule it. A host's answer names the act but not its order, so an earlier mark beats a later one.

**Fix to try.** Give the order key of each mark in `undone`, and of each shown item's own mark. A later mark then overrules a mark, though never a deletion or a sanction. That changes the host's answer as well as the screen, and has not been tried.

**What would fail.** The answer's `decided` is the order of the chair's last decision on any item, so comparing it would bring a question back whenever she decided something else. Taking the word of the screen's own host alone brings back cx6, where a deleted question stays on the screen, which is worse.
