# W3 (P1). A reaction or reply to a message that was lost with its gateway stranded all that the user wrote afterwards

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MovingIT.sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut`, `BrowserKeyTest.aBrowserIsGivenAllThatMayBeLostWithItsHostAndBringsItToTheNext`, `aBrowserBringsAlongALongTalkThatItsHostHadFromAnotherNode`, `whatTheHomeServerHasAcknowledgedIsCarriedOnlyIfItIsNearAndNotDeleted`, `knowingAnIdIsNotEnoughToReadAnEventAmongNeeds`, `RandomFaultsIT`
- **Cost:** the client API gains `needs`, `more_needs` and `POST /needs`; without a home server, a browser's first reply in a room can fetch much of that room, 256 events a request; a member's browser can be given a deleted text that has not reached the home server

**How it showed.** Her later messages reached the next gateway, where they waited for ever.

**Cause.** Each event needs the one before, and the reaction needs its target. The browser kept only its own events, and a host took no others from it.

**Fix.** With a draft, a host gives all that it needs of other devices, wherever those events came from, down to the ones that the home server's receipts show it to hold (`HeldAtHome`). Of those it gives the nearest. The browser stores each once, before its signature leaves it. It uploads them, in requests of 48 kB, only to a host at which one of its events waits. That host checks them like any event, and passes them on as its own.

So an event waits for good only if the home server is lost too, with every other holder, or if its needs pass 32 MB, which takes two badges that spend their whole allowance. Even then the message is not lost: the writer can [send it again](w6-other-host-signs-anything.md), without what it needed.

**Who may read a need.** At first `/needs` answered for any id. It now takes only what this host has offered to this device, which a tag proves. Each event is given only to someone who may read its room, since an event can cite one in any room. A deleted or withdrawn text is given only to someone who is in its room or may join it, as a need of that user's own draft, and only until the home server is known to hold it. That much cannot be avoided: a node refuses an event without its text, and the draft cannot be placed without the event. Any member can also read such a text by running a node, since a deletion does not erase.

W3's reproduction passed when it was run again. `RandomFaultsIT` passed on 40 fresh seeds: 5000 to 5019 and 5100 to 5119. P1's has its own model of the old browser, and so still fails as it is; with that model taught to carry `needs`, it passed. The audit's models carry them too, and `browsers_lose_nothing` excuses no reply.

**Review.** A join that needs a deleted text broke the fix, which is mended ([W61](w61-join-lacks-a-deleted-need.md)). By reading, no way was found to get an event of a room that the user may not read.
