# W12. Any badge could make another attendee's messages swap

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `roaming.test.ts`: "a draft that would come before her last message is not signed", "messages keep their order, and show once, though no host could reach the first one's time"
- **Cost:** a message waits while its host can reach neither her last one nor its time; under such an attack, a message may be replaced by a copy, and leave "Message deleted" behind

**How it showed.** With the room's order pushed to its limit in one hall, her "one" there and "two" in the other hall came out reversed.

**Cause.** A host that lacked her last event clamped `not_before`, and the browser did not look.

**Fix.** The browser works out each draft's time itself, and signs none that is too early. It mostly need not wait, since it brings the missing events along (W3). The reproduction passed when it was run again.

A hostile host can draft a time that no honest one can follow, which would silence her. An honest host can follow any event that it can place, so such an event waits there too. After two minutes of that at hosts that are in touch with the home server, the browser [sends it again](w6-other-host-signs-anything.md) at a time within reach, and then goes on. The first copy is deleted wherever it shows, so the order holds. It does this unasked only for times beyond 2⁵⁰, which no clock gives. At first the browser gave up the order instead.

**Review.** By reading only. The order is given up nowhere, and a kept place is never beyond the times that any host can draft.
