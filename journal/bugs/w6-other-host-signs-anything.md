# W6. Whatever answered at a listed host's address could have the browser sign anything

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MovingIT.aDraftOfSomethingElseIsNotSigned`, `whatAHostSpoiltIsSentAgainInItsPlaceAndShownOnce`, `intents.test.ts`, `roaming.test.ts`: "a message that its host spoilt…", "a message that its host called safe…", `BrowserKeyTest.aCutNamesWhatTheModeratorHasSeenThoughTheHostHoldsMore`, `DraftsIT`
- **Cost:** the app reads the event format, so a change to that format must be made in the app too; each event in the client API gains `chat.harbor.previous`, 67 bytes; a page that moves uploads each of its events once more; a message that is sent again leaves "Message deleted" wherever the first copy shows

**How it showed.** An organiser's "Good morning" became a ban from the venue.

**Cause.** The signer signed `signed_content` unread, and any number of drafts for any request.

**Fix.** It has three parts. The reproduction passed when it was run again.

- **What the event says.** `intents.ts` derives from each request the events that it may make. The browser parses each draft, compares its author, kind, room, target and body with that, and computes the signed content and the id itself. A host that gives anything else is left. W40 to W43 are further cases.
- **Its cut.** A tip that the host chose may be made up, and then keeps nothing. A proof by the chain of events would not help, since the made-up tip can name a true event as its previous one. So the page works out the last event that it has shown of each of the subject's chains (`SeenEvents`), and signs only a cut that names them all. An event stands for an earlier one only if the same host showed both, in one visit. For a ban from the venue these are the subject's actions on others.
- **Its citations.** The host can cite something that does not exist, or the wrong membership, and call the event accepted and safe. So each event is offered to other hosts until one has accepted it, and the end of each branch to the same address too. The outbox forgets a message only once the browser itself has signed it, whatever a host echoes. Later messages do not wait for it: an honest host continues the chain from the last event that it can place. One that is rejected is shown as withdrawn, with its text. For one that waits the app offers *Send again*, which signs a copy with the same place in the order. The hostile host may yet release what the first one needs, so the browser also signs a deletion of it, which is placed just when both copies are.

**What cannot be done.** *Send again* cannot be automatic. Say that host A drafted a message and called it safe, and host B says that it waits. Either A spoilt it, or B lies, and the browser is given the same bytes in both stories: what A left out of `needs` is what an honest host leaves out once it has reached the home server. A browser that replaced the message by itself would, in the second story, give any impostor a deletion of all that its user ever wrote. Only a browser that held and judged the whole room could tell, and that is a node. For the same reason a cut cannot be made to keep events that the page was never shown: a host that hides them looks just like one across a split.

**Review.** *Send again* after a sign-out showed a message twice, which is mended ([W62](w62-sent-again-after-a-sign-out.md)). A hostile host could also have a reply deleted by drafting a copy that is rejected ([W65](w65-rejected-copy-deletes-the-original.md)). The argument that *Send again* cannot be automatic holds, though an impostor would gain the replacement of her messages by copies, and not a plain deletion.
