# sv5. Files did not come back to a server that had lost its disk

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileCustodyTest.aHomeServerThatLostItsDiskGetsItsFilesBack`, `afterAnyFaultsThatLeaveOneCopyEveryHomeServerHasEveryFile`, `withNoHomeServerAGatewayThatLostItsDiskIsOfferedTheFileAgain`
- **Cost:** every home server needs room for all files. A file that nobody in reach has costs 30 bytes on each line to a server every 50 s, and all such files 500 bytes a second at most. A gateway's start costs about 60 bytes for each file on each such line, and a new datagram

**How it showed.** One of two home servers lost its disk, and its `files/` stayed empty. When the other lost its disk too, the file was gone.

**Cause.** Only offers made a server fetch, and a file that had reached home was never offered again.

**Fix.** `BlobCustody` has one rule: a home server must keep every accepted message's blob, and any node those of the messages that were sent there. It asks the servers and the author's devices for those that it lacks, with backoff. With no home server in reach, a phone offers its files to a gateway again every two minutes. A gateway with a new disk cannot know what it had, so `CopyAudit` has the home server look for second copies whenever a gateway starts.

**Not chosen.** Having a gateway fetch every file, which would fill each hall's line. The readers' ring search was not used either: it floods for 30 s for each file, and a thousand files on phones that are off would keep the others waiting for hours.

**What remains.** The files of a gateway that is gone for good have one copy until any server starts.
