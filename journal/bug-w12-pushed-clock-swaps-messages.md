# W12. Any badge could make another attendee's messages swap

- **Status:** partly fixed
- **Test:** `roaming.test.ts`: "a draft that would come before her last message is not signed"; expected to fail: `roaming.test.ts`: "known issue: a message keeps its place…"
- **Cost:** a message waits while its host can reach neither her last one nor its time
- **Known issue:** If hosts that are online cannot reach the time of a browser's last message for two minutes, which takes an attacker, its next message is sent all the same and may be shown before that one. Later messages keep their order.

**How it showed.** With the room's order pushed to its limit in one hall, her "one" there and "two" in the other hall came out reversed.

**Cause.** A host that lacked her last event clamped `not_before`, and the browser did not look.

**Fix.** The browser works out each draft's time itself, and signs none that is too early. It mostly need not wait, since it brings the missing events along (W3). The reproduction passed when it was run again.

A hostile host could draft a time that no honest one can follow, which would now silence her. So after two minutes of such drafts from hosts that are in touch with the home server, the browser gives up the order instead.

**Review.** After two minutes the order is still given up, so the bug is only partly fixed. It was then given up for all of that page's later messages in the room, and each new page waited two minutes again (W42).
