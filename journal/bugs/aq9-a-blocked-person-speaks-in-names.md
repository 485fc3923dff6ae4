# aq9. A blocked person could still speak through names

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `screening.test.ts`, "a blocked person's later names for himself and a room show in no browser"
- **Cost:** a browser that never showed the earlier name has "Blocked person (u7)" and "Room with Cy". The directory has no name for a public room that a blocked person named last

**How it showed.** Hana blocked Mallory. He renamed a room of theirs, and himself. Both texts showed at once in all her browsers.

**Cause.** Lists of people and rooms of many kept following his names, so that they could be found by them.

**Fix.** `Screening` keeps the name that the browser showed before the block, for him and for each room. The list of those who are blocked may also show the name on his badge, which he cannot change, if he still goes by it.

**What was rejected.** He signs the time of a new name himself, so comparing that with the block's would not hold. Keeping the first name that a browser sees would show his latest in each new browser. Always showing the badge's name would tell it to anyone who blocks him.
