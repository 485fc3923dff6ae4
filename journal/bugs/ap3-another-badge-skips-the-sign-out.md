# ap3. Another badge skipped the sign-out

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SignOutIT.anotherBadgeEndsHerSignIn`
- **Cost:** none

**How it showed.** Mia's badge was opened in Tove's browser. Tove's private talk stayed in the clear, and her token worked.

**Cause.** The work of signing out was in the component of a running session. A new login only overwrote the old one.

**Fix.** `endSignIn` needs no session, and every path calls it: the button, a refusal, another tab, another badge and the event's end. The form says what becomes of unsent messages.
