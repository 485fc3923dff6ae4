# W6. Whatever answered at a listed host's address could have the browser sign anything

- **Status:** partly fixed
- **Test:** `MovingIT.aDraftOfSomethingElseIsNotSigned`, `intents.test.ts`, `DraftsIT`; expected to fail: `intents.test.ts`: "known issue: a ban whose cut keeps nothing…"
- **Cost:** the app reads the event format, so a change to that format must be made in the app too
- **Known issue:** A hostile host cannot have a browser sign another act or text, but it chooses what the event cites and its cut. So it can spoil a message that is written through it so that no other node shows it, and make a ban, kick or demotion withdraw more than it should. Write such a message again at another host, and moderate from a phone node.

**How it showed.** An organiser's "Good morning" became a ban from the venue.

**Cause.** The signer signed `signed_content` unread, and any number of drafts for any request.

**Fix.** `intents.ts` derives from each request the events that it may make. The browser parses each draft, compares its author, kind, room, target and body with that, and computes the signed content and the id itself. A host that gives anything else is left. The reproduction passed when it was run again.

What only a host can know is still the host's choice: the citations, the clock and the tips of a cut, which for a ban must not be empty. SECURITY.md says what that leaves.

**Review.** A hostile host could still make anyone an admin (W40), shut the browser out of every honest host (W41), and silence it in a room (W42). An honest host's fast clock moved a new room's order (W43). Those are mended. A negative advance is read correctly. The check that a ban's cut is not empty is passed by one made-up tip, so the bug is only partly fixed. Left to try: have the host prove, with the chain of events, that the cut keeps what the moderator has seen. A test fails when the fix's key line is taken out.
