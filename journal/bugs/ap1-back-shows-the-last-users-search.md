# ap1. Back showed a browser's next user the last one's search

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SignOutIT.backShowsTheNextUserNoSearchOfHers`
- **Cost:** a reload forgets the words of a search

**How it showed.** Tove searched for a word of a private message, and signed out. Mia signed in, pressed Back, and saw the word and the message.

**Cause.** The words were in the browser's history, and the results in a variable of the module. Both outlast a sign-in.

**Fix.** Both are kept with the session, and the history has only a number. The form for an urgent announcement had such a variable too.

**What was weighed.** Loading the page anew at sign-out would empty every such variable. Over plain HTTP with no network it would leave an error page.
