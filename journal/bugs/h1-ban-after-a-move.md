# H1. A ban just after a move withdrew messages that its dialog promised to keep

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MovingIT.aBanWaitsForTheMessagesThatTheModeratorHasSeen`, `BrowserKeyTest.aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood`
- **Cost:** the client API gains `chat.harbor.seen`; at a host that lacks those messages the moderator must wait, or choose to withdraw them

**How it showed.** Five messages that she had on her screen were withdrawn for good.

**Cause.** The host made the cut from what it held, and the browser said nothing of what it had shown.

**Fix.** The page remembers the events that it was given of each sender, and names the last of each chain with a ban, kick or demotion. A host that lacks one drafts nothing. The dialog then offers to go on all the same, since those events may be lost for good. A deletion waits for its target (W1). The reproduction passed when it was run again.

**Review.** The test in Chromium was run again and its screen looked at. The cut must name those events, so a hostile host cannot leave them out either: see W6.
