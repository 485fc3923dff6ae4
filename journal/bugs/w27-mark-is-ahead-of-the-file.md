# W27. A message said that it had left while its file had one copy

- **Status:** fixed
- **Found by:** an outside list of the promises
- **Test:** `FileSendingIT.aMessageSaysThatItHasLeftOnlyOnceItsFileHas`, `FileCustodyTest.aMessagesMarkWaitsForItsFile`, `aMessageCountsAsUnsentOnceAndUntilItsFileHasLeftOrIsDeleted`
- **Cost:** on Bluetooth alone, a message with a file keeps its warning although others can read it

**How it showed.** A phone with only Bluetooth showed "Left this device" for a picture that no other node had.

**Cause.** The message and the file had a mark each, and stock clients saw only the first.

**Fix.** The mark that a node's readers see is the lesser of the two, and so is the one that the app shows. The stored mark is still the message's own, since custody of the event goes by it. The counts of unsent messages take in those whose file is only on this node.

**What remains.** Walkers still carry no files. The status's count of what is not at home leaves out a message whose file has come only as far as a second gateway.
