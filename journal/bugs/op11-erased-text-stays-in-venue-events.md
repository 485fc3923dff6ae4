# op11. An erased person's messages stayed in `venue.events`

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.soDoesADeskAndHisMessagesThenLeaveTheFolder`
- **Cost:** none

**How it showed.** A revocation with `--history` carries her messages. After an erasure in the app or at a desk, they were still in that file and in the set-up folders.

**Cause.** Only `venue revoke --erase` and `venue end` dropped what is carried.

**Fix.** `venue make` drops each carried text or name that its history has an order to erase, be it of the person or of one message. The folder is no running program, so that takes a run, and copies on other machines must be replaced.
