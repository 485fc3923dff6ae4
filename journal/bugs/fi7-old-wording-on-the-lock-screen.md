# FI7. An urgent announcement's old words could stay on the lock screen

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.aCorrectionIsPushedAndSoIsItsDeletion`
- **Cost:** none

**How it showed.** A service kept both wordings for a phone that was offline, and a deleted correction was never taken back.

**Cause and fix.** Pushes had no `Topic`. They now have a keyed hash of the browser and the tag, so the service drops the older one. Android already knew that a deleted edit is a new wording, and that rule now stands once, in `UrgentAnnouncement`.
