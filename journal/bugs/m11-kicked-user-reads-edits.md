# M11. Whoever was kicked from a private room still read later edits

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `FormerMemberTest`
- **Cost:** none measured

**How it showed.** After a kick a member edited an older message, and the kicked user got the new text under `m.relations`. The reasons of later redactions
leaked too.

**Cause.** `RoomView.line` used the message's present entry, whatever the reader's horizon.

**Fix.** Such a reader gets the last edit that they may read. A later redaction still hides the message, and comes without its reason.

The reproduction passes.

**Review.** By reading only: threads, relations and search give a former member nothing later either.
