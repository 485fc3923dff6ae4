# W63. With two tabs, a reply could come after a message that was typed later

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "a reply that one tab puts aside keeps its place…"
- **Cost:** each reply makes one more write to the browser's storage

**How it showed.** One tab was told that the reply's target was missing, kept a place for it, and sent the next message. The other tab's try was slower, or went to a host that had the target, and got a draft with a later time.

**Cause.** A tab looked for a kept place only before it asked for a draft.

**Fix.** Before a tab logs a reply, it claims the time of its draft as the place. The log keeps the first claim, so a tab that comes second drops its draft and asks again for that place. The test failed before, and passes now.
