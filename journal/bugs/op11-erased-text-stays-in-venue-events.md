# op11. An erased person's messages stay in `venue.events`

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** none yet
- **Cost:** none

**How it shows.** A revocation with `--history` carries her messages. After an erasure in the app or at a desk, they are still in that file and in the set-up folders.

**Cause.** Only `venue revoke --erase` and `venue end` drop what is carried. No fix has been tried.
