# W6. Whatever answered at a listed host's address could have the browser sign anything

- **Status:** fixed
- **Test:** `MovingIT.aDraftOfSomethingElseIsNotSigned`, `intents.test.ts`, `DraftsIT`
- **Cost:** the app reads the event format, so a change to that format must be made in the app too

**How it showed.** An organiser's "Good morning" became a ban from the venue.

**Cause.** The signer signed `signed_content` unread, and any number of drafts for any request.

**Fix.** `intents.ts` derives from each request the events that it may make. The browser parses each draft, compares its author, kind, room, target and body with that, and computes the signed content and the id itself. A host that gives anything else is left. The reproduction passed when it was run again.

What only a host can know is still the host's choice: the citations, the clock and the tips of a cut, which for a ban must not be empty. SECURITY.md says what that leaves.
