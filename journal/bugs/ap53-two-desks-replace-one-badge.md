# ap53. Two desks replace one badge with no warning

- **Status:** open
- **Found by:** an outside test of the app
- **Test:** none yet
- **Cost:** none

**How it shows.** Both replacements sign in, and the first desk goes on saying that the old badge works.

**Cause.** It is not known yet. No fix has been tried.
