# W14. A browser that blocks site data got a blank page

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BrowserStorageIT.aBrowserThatBlocksSiteDataWorksAndSaysThatItKeepsNothing`
- **Cost:** none measured

**How it showed.** The page was white after "Start chatting".

**Cause.** Naming `localStorage` throws there.

**Fix.** The app then keeps its things in memory, and says that closing the page loses them. The reproduction passed when it was run again.

**Review.** The test in Chromium was run again and its screen looked at.
