# xb9. A killed browser gave a key to someone whom it had seen removed

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `readers.test.ts`, "a browser that has lost its shelf in a kill still leaves out whom it saw removed"
- **Cost:** one IndexedDB read for each room at a load, and a write at each change of a sealed room's readers

**How it showed.** Mia saw Cy removed, and her browser was killed two seconds later. She opened it at a gateway that was cut off, and wrote. Cy read that.

**Cause.** What a page knew of a room's readers was only in `localStorage`, which Chromium writes about once a minute.

**Fix.** It is also in a table, and the copy with more changes wins. Nothing is sealed or granted before the table has been read. A sign-out locks the table away with the rest.

**What is left.** The write begins as the removal is shown, and not before, so a kill within those milliseconds still loses it. `Screening`'s list of bans is still only on the shelf.
