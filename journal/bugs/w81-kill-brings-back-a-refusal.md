# W81. A killed browser called a message "Not sent" that had been sent at a second try

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** "a kill does not bring back the refusal of what was sent at a second try", in `outbox.test.ts`
- **Cost:** a message that was refused and then sent leaves its id in IndexedDB

**How it showed.** A message was refused, tried again and sent. The browser then started with the `localStorage` of a minute before, as it does after a kill. The message was "Not sent" again, and held up all that was written after it in that room.

**Cause.** `localStorage` is [mended from IndexedDB](w2-killed-browser-loses-outbox.md), which had forgotten the entry. Any other entry that comes back is sent again harmlessly, but a refused one waits for its user.

**Fix.** Every entry that was ever refused leaves its id behind, as a discarded one did.
