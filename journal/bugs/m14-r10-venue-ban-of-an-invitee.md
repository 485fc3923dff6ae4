# M14 (R10). A venue ban of an invited user is in no sync

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `SyncTest.aVenueBanOfSomeoneWhoIsOnlyInvitedComesInASync`
- **Cost:** none measured

**How it showed.** `/state` said `leave`, while a client that followed by sync went on showing `invite`.

**Cause.** The ban ends the invitation without changing any event's verdict, and the feed heard only of verdicts.

**Fix.** `SyncNotifier` reports each user who enters or leaves the set of banned users. Both reproductions pass.

**Review.** The test was seen to fail on the old code, and a reading of the fix found no fault.
