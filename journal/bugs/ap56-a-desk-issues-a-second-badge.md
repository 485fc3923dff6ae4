# ap56. A desk drops a new badge's only copy, or issues a second

- **Status:** open
- **Found by:** an outside test of the app
- **Test:** none yet
- **Cost:** none

**How it shows.** A reload drops the new badge. A retry after a lost answer makes two entries, and a listed attendee gets a second badge.

**Cause.** It is not known yet. No fix has been tried.
