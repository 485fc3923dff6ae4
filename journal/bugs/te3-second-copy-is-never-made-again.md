# te3. A reader's cached copy passed for a file's second copy

- **Status:** fixed
- **Found by:** an outside test of the fixes of files
- **Test:** `FileCustodyTest.aSecondCopyIsMadeAgainThoughAReaderHasOneOrTheHomeServerRestarts`, `aGatewaysStartCountsThoughItsEnrolmentComesLater`
- **Cost:** after any server's start, each second copy is hashed and signed for again

**How it showed.** A gateway lost its disk after somebody had looked at one of its files in another hall. No new copy was made, and the file was lost with the home server's disk a day later. A restart of the home server had the same effect.

**Cause.** The audit of [sv5](sv5-files-do-not-come-back.md) took an answer to its search for proof, and lived only in memory. It also ignored the start of a gateway whose enrolment had yet to come, as after the loss of its keys.

**Fix.** Whoever answers is offered the file, and only a signature ends the doubt. A home server also audits after its own start, and keeps a new device's word until it knows the device.
