# M6. One search's answer could be 157 MB, and killed a phone

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SearchTest.resultsAndTheirContextsShareOnePageAndNoneIsLost`
- **Cost:** a page of long results has fewer of them

**How it showed.** A search with 50 results and the default context, among long messages of control characters, ended a phone with `OutOfMemoryError`.

**Cause.** Each result's context had a megabyte of its own, and `ClientEvent.weightBytes` ignored that JSON makes such text six times longer.

**Fix.** An event's weight includes its escapes, for every kind of page. A search's page ends, with a `next_batch`, once its results and their contexts together
pass a megabyte.

The reproduction passes.

**Review.** The test fails without the end of the page. The same long messages made syncs and catch-ups too large: [M50](m50-sync-grows-with-its-rooms.md), which is mended.
