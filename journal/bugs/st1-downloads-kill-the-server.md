# st1. Many downloads of one file killed the server

- **Status:** fixed
- **Found by:** an outside test with crowds and bad input
- **Test:** `FileServingIT.fourHundredReadersOfOneLargeFileAllGetItFromASmallHeap`
- **Cost:** a download has no `ETag`. Downloads count against a guest's 128 requests

**How it showed.** 300 downloads of 8 MB ended a gateway of 2 GiB with an `OutOfMemoryError`. No token was needed.

**Cause.** Each request read the whole file, and decrypted it into a second array.

**Fix.** A file is checked once for all who wait for it, and one file at a time. It then goes from the disk in slices of 32 KiB, each read when the client has taken the last. GCM gives out nothing before its tag, so the slices are decrypted in counter mode, after that check. 400 readers now get the file from a heap of 128 MB. Fetches from other nodes had a like fault: their memory was checked only as each began. Now, once it is short, only the one nearest its end goes on.
