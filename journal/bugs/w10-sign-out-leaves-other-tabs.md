# W10. Signing out left every other tab signed in

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BrowserStorageIT.signingOutInOneTabSignsOutTheOtherAndAnotherBadgeSaysWhomItReplaces`
- **Cost:** none measured

**How it showed.** Another tab posted as the organiser ten seconds later.

**Cause.** It had the key in memory, and signed in again when its token ended.

**Fix.** A tab leaves when the kept login is no longer its own. The reproduction passed when it was run again. A link with a badge, opened while signed in, now also says that it ends that login.

**Review.** Its test fails without the fix, and the reproduction passes. In Chromium the other tab also posted nothing when it came back from the back/forward cache after the sign-out, or when the sign-out was made while the host was down.
