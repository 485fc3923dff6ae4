# ap52. The status page misses a dead home server

- **Status:** open
- **Found by:** an outside test of the app
- **Test:** none yet
- **Cost:** none

**How it shows.** With one of two home servers killed, it says "All is well".

**Cause.** It is not known yet. No fix has been tried.
