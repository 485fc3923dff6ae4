# co5. A new phone fetched a room that it was not in, an event at a time, and said "catching up" for minutes

- **Status:** partly fixed: the phone still says that it is catching up for about a minute
- **Found by:** an outside test of the core, on real processes
- **Test:** `DepositsTest.aCustodianAsksOnceIsNotBehindMeanwhileAndAnswersOnlyWhenItHasAll`, `StrangersReceiptsTest`
- **Cost:** as [dg2](dg2-receipt-copies-the-room.md)
- **Known issue:** The first phone to meet a lone home server whose guests have said 10,000 things can say "catching up" for a minute.

**How it showed.** A guest of a lone home server had said 10,500 things. The first phone that came online was still catching up after three minutes, with one event missing.

**Cause.** Those messages had no second holder, so the server pressed the phone for a receipt. The phone walked the chain backwards, and each step counted as being behind.

**Fix.** That of dg2. The server deposits its messages 22 at a time, the oldest first, and each batch has left as soon as it is receipted. The phone asks for them outside its own catch-up.
In the same story on a busy machine it now says that it has caught up after 57 s. What kept it waiting so long, with no event missing, was not traced.
It still copies them, within its bound on pledges, since no other device has them.
