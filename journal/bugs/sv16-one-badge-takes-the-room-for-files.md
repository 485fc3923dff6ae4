# sv16. One badge took a server's room for files

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileCustodyTest.unsentUploadsAreLimitedAndGiveWayToOtherPeoplesFiles`
- **Cost:** a badge with 100 MB of unsent uploads must send some, or wait a day

**How it showed.** An attendee uploaded 387 MB and sent none. Nobody else could then send or read a file.

**Cause.** Only pins were charged, and a tight disk refused files without evicting any cache.

**Fix.** Unsent uploads have 100 MB for each badge, and remain cache. The cache is evicted before anything is refused: first what can be fetched again, and then the uploads of whoever has the most.
