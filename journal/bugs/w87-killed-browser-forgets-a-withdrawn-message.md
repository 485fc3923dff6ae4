# W87. After a killed browser, its user's withdrawn message vanished without a word

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `roaming.test.ts`: "a browser that has lost its shelf still asks why a safe message is gone"
- **Cost:** one request for each of the last 200 own messages that the loaded history lacks

**How it showed.** A message was withdrawn by a ban, and marked so. The browser was killed soon after, and then showed neither the marker nor the text.

**Cause.** The ids to ask about were only in `localStorage`, of which a kill loses the last minute.

**Fix.** The app also asks about the messages in its signed log, which is in IndexedDB.
