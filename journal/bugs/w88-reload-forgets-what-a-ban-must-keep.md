# W88. After a reload, a browser's ban withdrew messages that its moderator had seen

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `MovingIT.itWaitsForThemAfterAReloadToo`, `intents.test.ts`: "what one page has shown is kept by a cut on the next…"
- **Cost:** up to 25 kB of the browser's storage for each room, and a few more tips in a cut

**How it showed.** In Chromium. A moderator read five messages at one gateway, and moved to another that lacked them. Her tab was reloaded. Her ban of their author went through at once, and withdrew all five.

**Cause.** [What the page had shown](h1-ban-after-a-move.md) was only in memory.

**Fix.** Each page saves the last event that it has shown of each chain. A cut names those of other pages too, and the latest 300 of a room are kept.
At first they were saved to `localStorage` every 30 s, which Chromium writes to the disk about once a minute, so a killed browser lost up to a minute and a half. They now also go to IndexedDB as they are shown: at once in a quiet room, and twice a second in a busy one.
