# tf2. A phone's directory dropped rooms that were on a later page

- **Status:** fixed
- **Found by:** an outside test of the fix for co8
- **Test:** `PartialPhoneTest.butNotOneThatItWouldListOnALaterPage`
- **Cost:** a closed room stays listed until a search has been read to its end

**How it showed.** A phone held 60 public rooms, read the first page online, and went offline. It then listed 40.

**Cause.** The fix for [co8](co8-closed-room-stays-listed.md) left out every room that the server had not named so far.

**Fix.** A room is left out only once the server's list has ended without it.
