# uc1b. A node without a tombstone cached an erased file

- **Status:** fixed
- **Found by:** a review of the fix of [uc1](uc1-erased-file-comes-back.md)
- **Test:** `FileErasureTest.aNodeThatHasOnlyEverHadTheStubTakesNoFileFromOneThatKnowsOfNoDeletion` and the two after it; `FileCustodyTest.withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere`
- **Cost:** a new datagram, which is sent only for a removed file. A file that no message on the node names is stored a round trip later

**How it showed.** In virtual time, a gateway that came after the erasure was asked for the file's old address. It got the file from a phone that had not heard of the deletion, and so would serve it for a day.

**Cause.** A stub names no blob, so neither of them can know.

**Fix.** A server answers a search for such a blob with a signed notice. A node on which no message names the blob takes that for a tombstone, and waits for it before it stores the blob. A node that has a message judges by that, so no forwarded file is hidden.

Three more ways showed while this was tested.

| How | Now |
| --- | --- |
| A node that held the message as deleted still sought its file for the app | It does not |
| A phone that had restarted no longer knew the blob when it erased the message | The tombstone is left at the deletion |
| A cut-off node cached the file before the message came, and then got only the stub | A stub drops all that was fetched in this run and is still unnamed |

**Not chosen.** Ending the search at each tombstone does not stop a holder that is the asker's neighbour. A holder could name the message, but one that has only relayed the file knows none.

**Its limit.** If no server in reach has ever had the message or a notice, the file cannot be told from an upload that was never sent. It is then cached for a day, as is one that was fetched before a restart and the stub. No design avoids that, and `withNoServerThatEverHadTheMessageAnErasedFileIsCachedForADay` shows it.
