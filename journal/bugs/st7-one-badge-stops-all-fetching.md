# st7. One badge stopped all fetching of files at a server

- **Status:** fixed
- **Found by:** an outside test with crowds and bad input
- **Test:** `FileTransferTest.oneReadersSearchesForMadeUpFilesStopNobodyElses`
- **Cost:** none measured

**How it showed.** While one attendee asked for 50 made-up files a second, no file reached the home server.

**Cause.** A search outlasted its request by 30 s, was charged to nobody, and shared one limit with handed-over files.

**Fix.** `Downloads` counts readers, neighbours and custody apart. A reader has 128 searches, or 8 once the node has 1,024, and one more ends her oldest.
