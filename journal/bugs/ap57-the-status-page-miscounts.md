# ap57. The status page miscounts after a replacement and a restart

- **Status:** open
- **Found by:** an outside test of the app
- **Test:** none yet
- **Cost:** none

**How it shows.** It counts retired badges as in use, too few recent writers, and too short a time for a gateway that is cut off.

**Cause.** It is not known yet. No fix has been tried.
