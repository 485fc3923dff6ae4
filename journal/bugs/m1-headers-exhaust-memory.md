# M1. A stranger killed the home server with 42 MiB of empty headers

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HttpLimitsTest.headersAndTrailersAreBoundedInNumber`, `BoundedBodyTest`
- **Cost:** a request may have 64 headers, and 64 of its query parameters are read; a connection is read 8 KiB at a time

**How it showed.** 2,800 unfinished requests, each with 4,000 empty headers, ended the process with `OutOfMemoryError`. Chunked bodies with long chunk
extensions took a gigabyte outside the heap.

**Cause.** Headers were limited in bytes and not in number. Netty's aggregator kept each chunk as a slice of the buffer that it came in, and `Backlog` counted
only the chunk.

**Fix.** `BoundedHeaders` allows 64 headers and 64 trailers. `BoundedBody` copies the body and keeps no buffer. Reads are of 8 KiB, one at a time, so that the
decoder's own buffer stays small too.

The reproduction passes: the server ran on after 4,000 such connections.

**Review.** A reading of the fix found no way round it. Nothing new was run against it.
