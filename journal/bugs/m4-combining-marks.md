# M4. Messages of combining marks made every search freeze the node

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `TextFoldingTest`, `SearchTest.stepsThatEndEarlyAmongLongMessagesSkipNone`
- **Cost:** none measured

**How it showed.** After 256 messages of accents in the wrong order, any search held the node's thread for 5 s.

**Cause.** Normalising is quadratic in a run of marks, and a step of a search was bounded in events and not in bytes. `String.toLowerCase` is quadratic too, in
capital sigmas and dotted capital I's.

**Fix.** `Folding` normalises pieces of 64 characters at most, and lowers each letter alone. Search, push rules and the directory use it. A step ends after 512
KiB.

In the reproduction another guest's send now takes under 0.1 s.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
