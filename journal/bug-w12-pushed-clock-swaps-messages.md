# W12. Any badge could make another attendee's messages swap

- **Status:** fixed
- **Test:** `roaming.test.ts`: "a draft that would come before her last message is not signed"
- **Cost:** a message waits while its host can reach neither her last one nor its time

**How it showed.** With the room's order pushed to its limit in one hall, her "one" there and "two" in the other hall came out reversed.

**Cause.** A host that lacked her last event clamped `not_before`, and the browser did not look.

**Fix.** The browser works out each draft's time itself, and signs none that is too early. It mostly need not wait, since it brings the missing events along (W3). The reproduction passed when it was run again.

A hostile host could draft a time that no honest one can follow, which would now silence her. So after two minutes of such drafts from hosts that are in touch with the home server, the browser gives up the order instead.
