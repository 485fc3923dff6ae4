# tc4. After a desk has replaced a badge, `venue make` and `venue revoke` act on the dead one

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** none yet
- **Cost:** none

**How it shows.** Both report success, and her working badge is neither promoted nor revoked. It is also known as ap55.

**Cause.** Only the desk's ledger ties the two badges, and the commands do not ask the history whether a badge is retired. No fix has been tried.
