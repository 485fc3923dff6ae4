# aq4. A report that is filed before any organiser has signed in needs its writer's page again

- **Status:** open
- **Found by:** an outside test of the app's screens
- **Test:** `OwedKeysTest.someoneWhoHadNotSignedInReadsThoughTheWriterNeverReturns`, expected to fail
- **Cost:** none

**How it showed.** Someone filed a report when no organiser had a device, and closed the page. The staff could not read it.

**Cause.** A key can be sealed only to a device. With none of the staff's known, only the reporter's has it.

**What has changed.** The key stays owed through [a sign-out](aq2-a-sign-out-takes-a-lone-key.md) and [any time offline](cx11-a-page-gives-up-on-a-key.md). Her page gives it whenever it is next open, whichever room it shows. If she never returns, the report stays unread.

**The fix to try.** Let the list of staff carry each badge's public key, and seal a report's epoch to the badge of each organiser who has no device. That takes a second kind of wrap, in Java and in the app, and an organiser's badge alone would then open those reports.
