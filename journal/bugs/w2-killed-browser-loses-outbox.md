# W2. A message that the app called stored was lost if the browser was killed within a minute

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BrowserStorageIT.aKillThatLosesLocalStorageLosesNeitherTheKeyNorAMessage`, `outbox.test.ts`
- **Cost:** one more synchronous disk write before the composer clears, and one read before the app opens

**How it showed.** A message marked "Only in this browser" was gone after Chromium was killed 20 s later.

**Cause.** The outbox and the device's key were only in `localStorage`, which Chromium writes to the disk about once a minute.

**Fix.** Both are also written to IndexedDB with strict durability, and `localStorage` is mended from that at each start. The row appears, and the composer clears, only after that write. Typing may go on meanwhile. A discarded entry leaves its id behind, so that an old `localStorage` cannot bring it back.

A first version wrote to `localStorage` only after IndexedDB, and `RoamingIT` found that a page closed in between left its message unsent in the composer. The entry now goes there at once, marked as tentative. That version also read the address only after IndexedDB, by when the demo had replaced the token in it, which `DemoPageIT` found. The reproduction, which really kills Chromium, passed when it was run again. The project's test clears `localStorage` instead, which is what a kill may leave.

**Review.** The test in Chromium was run again. Reading the code for a kill at each step, with one tab and with two, found no way to lose or double an accepted message, since an entry that comes back has the id under which it was signed. No new kill was tried. A test fails when the fix's key line is taken out.
