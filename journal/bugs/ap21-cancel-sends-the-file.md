# ap21. Cancel still sent the file

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `FileSendingIT.neitherACancelledFileNorTheOneBehindADoubleTapIsSent`
- **Cost:** the next file's form comes 0.8 s later

**How it showed.** After Send and Cancel the file went. A double tap on Send sent the next file too.

**Cause.** The send did not ask whether its form was still open after it had waited for the quota. The next form came up under the finger.

**Fix.** It asks, and drops the file. If Cancel comes while the message is being stored, the app says that it was too late.
