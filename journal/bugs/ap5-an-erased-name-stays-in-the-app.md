# ap5. An erased person's name stays in the app

- **Status:** open
- **Found by:** an outside test of the app
- **Test:** none yet
- **Cost:** none

**How it shows.** The Blocked list keeps her name, and so does the host's copy of it. An open search keeps her messages.

**Cause.** The block list, the search and the list of members keep copies that no erasure reaches. No fix has been tried.
