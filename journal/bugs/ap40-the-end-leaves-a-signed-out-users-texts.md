# ap40. The event's end left a signed-out user's texts in the browser

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SignOutIT.afterTheEndHerBadgeShowsWhatWasUnsentAndEmptiesTheBrowser`
- **Cost:** if someone else hears of the end in that browser first, her unsent messages are deleted unseen

**How it showed.** Tove signed out with an unsent message, a file and a draft. After the end she opened her badge. All three stayed for good, and she was not shown them.

**Cause.** Only a running session emptied the browser, and only of its own user's things. A failed sign-in, as on Android after the end, emptied nothing.

**Fix.** One `wipe` serves all of these, and at the end it takes every user's things. A badge first opens its locker, so that the farewell lists what was never sent. The end must be signed by that badge's venue.
