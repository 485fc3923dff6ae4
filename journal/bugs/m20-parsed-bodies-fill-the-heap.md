# M20. A few guests' waiting requests filled a host's heap with parsed JSON

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `InFlightLimitTest`
- **Cost:** a guest with over 1 MiB of large requests under way is told to retry, and so are all when together they pass 1/128 of the heap

**How it showed.** Eight guests each began 127 searches whose bodies held 21,000 empty objects. A histogram of the home server's heap of 1 GiB showed 940 MB of
them.

**Cause.** `Backlog` counts a body's bytes, but parsed it can be thirty times as large, and a request keeps it while it waits for its turn.

**Fix.** `InFlightLimit` also bounds the bytes of the bodies under way, for each guest and in sum. Bodies of up to 1 KiB always pass, so ordinary talk goes on.
The same requests, sent again, held 215 MB.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
