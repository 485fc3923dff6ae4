# X4. A deleted file could be fetched with no sign-in

- **Status:** fixed
- **Found by:** an outside comparison of the documents with the code
- **Test:** `FileServingIT.aPictureKeepsItsKindAndItsNameAndIsNotServedOnceItIsDeleted`
- **Cost:** a node keeps in memory which messages name which blobs, up to 3,200 for each badge. Until it has read its history after a start, a request with no token gets 504 for a file that the node does not keep

**How it showed.** A deleted message's address gave its file until the erasure, a day later.

**Cause.** A download looked at no message.

**Fix.** Matrix's download paths answer 404 once each message that names the file is deleted or withdrawn.

**Not chosen.** Asking for a token on the older paths. Older stock clients and the Android app's Save send none. The address holds the file's key, so only readers of the message have it.
