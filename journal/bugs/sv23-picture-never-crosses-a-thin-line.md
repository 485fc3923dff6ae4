# sv23. One picture never crossed a line of 100 kbit/s

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileTransferTest.onePictureCrossesAThinLineOnce`, `aBacklogCrossesTheWorstLineAndTalkGoesOn`, `aFileGoesOnFromWhereItsLineBroke`, `FileBacklogIT`
- **Cost:** a source that has gone silent on a connection is left after about 17 s, not 3 s. Up to a sixteenth of the heap holds the blocks of downloads that have stalled

**How it showed.** After 120 s the line had carried 1.4 MB, and a picture of 250 kB had not arrived.

**Cause.** A download waited 150 ms and a round trip for its next block, but one frame took 1.3 s. Each repeated request was answered in full, behind the last answer. After four tries the download ended, and dropped its blocks.

**Fix.** A connection loses nothing, so a download there waits 4 s and its round trips. It goes on waiting while the source sends blocks of any file, or while the whole stream is stalled. A download that ends keeps its blocks for the next try. In virtual time, 20 such pictures cross 100 kbit/s with a round trip of 2 s and 10% loss in 18 to 20 minutes, for 1.04 to 1.08 times their bytes. The slowest of 300 messages meanwhile takes 8.9 s. Between two real gateways on such emulated Wi-Fi, 20 pictures of 30 kB took three minutes, and the slowest of 101 messages 8.2 s. Real TCP with that loss and delay was not tried.

**Not chosen.** Reckoning the wait from the lane's rate: the pacer knows only what this end sends, and its first guess for a stream is forty times this line. The blocks are in memory, so a restart begins a file anew.
