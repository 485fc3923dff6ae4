# ug1. A withdrawn message's file counted as unsent for ever

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `FileCustodyTest.aWithdrawnMessagesFileDoesNotCountAsUnsent`
- **Cost:** none

**How it showed.** Someone who was banned beyond a split sent a file. His gateway warned from then on that one event was there and nowhere else.

**Cause.** W27's fix made the count take in files, and no server takes the file of a withdrawn message.

**Fix.** Only accepted messages count. The mark stays as it is, since it is true, and matters again if the message is restored.
