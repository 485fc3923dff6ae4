# W3 (P1). A reaction or reply to a message that was lost with its gateway stranded all that the user wrote afterwards

- **Status:** partly fixed
- **Test:** `MovingIT.sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut`, `BrowserKeyTest.aBrowserIsGivenAllThatMayBeLostWithItsHostAndBringsItToTheNext`, `RandomFaultsIT`; expected to fail: `BrowserKeyTest.aBrowserBringsAlongALongTalkThatItsHostHadFromAnotherNode`
- **Cost:** the client API gains `needs`, `more_needs` and `POST /needs`; a draft that cites others brings up to 16 of their events (64 while offline), or more if more may be lost; a deleted text that has not reached the home server can be among them
- **Known issue:** Of the events that its gateway had from other nodes, a browser carries only the nearest 16 (64 while offline). If a reply or reaction needs more, it and the messages behind it wait at the next gateway until the halls meet, and for good if every node that held those events is lost. The app says that they wait, and they can be written again.

**How it showed.** Her later messages reached the next gateway, where they waited for ever.

**Cause.** Each event needs the one before, and the reaction needs its target. The browser kept only its own events, and a host took no others from it.

**Fix.** With a draft, a host gives all that it needs of other devices which came in at this host and has not reached the home server, in pages, and the nearest of the rest. The browser stores each once, before its signature leaves it. It uploads them, in requests of 48 kB, only to a host at which one of its events waits. That host passes them on as its own. What is left out has been held by two nodes, so it takes the loss of both to strand a message.

W3's reproduction passed when it was run again. P1's has its own model of the old browser, and so still fails as it is; with that model taught to carry `needs`, it passed. The audit's model now carries them too, and `browsers_lose_nothing` no longer excuses a reply. `RandomFaultsIT` passed on 21 fresh seeds: 100 to 106, 200 to 206 and 300 to 306.

**Review.** A reaction to the last of 70 messages that the gateway had from another node still waits at the next one, so the bug is only partly fixed. Left to try: carry all that the home server is not known to hold. One need that is too large for an honest host kept the page from every such host (W41). From reading the code alone: an uploaded need is checked like any event and counts against its author's allowance, it starts as only on this device, and `/needs` leads only backwards from ids that the caller knows. It does not ask for membership, so whoever knows the id of a message, a deleted one too, can read it there until it has reached the home server. A test fails when the fix's key line is taken out.
