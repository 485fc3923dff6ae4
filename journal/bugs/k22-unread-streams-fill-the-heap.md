# K22. Streams that were not read could fill the home server's heap

- **Status:** fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `HomeListenerTest.shortFramesThatAPeerDoesNotReadTakeNoMoreMemoryThanLongOnes`, `HomeListenerTest.peersThatDoNotReadAreBoundedInSumAndOneThatReadsIsKept`
- **Cost:** one more copy of each TLS record that is sent; while the bound is reached, an honest stream that has most unsent is closed too, and is dialled again

**How it showed.** The documents said that unsent bytes were limited to 2 MiB for each stream, and not in sum, so 64 badges could hold a heap of 1 GiB. A test of the link found worse. Frames of 100 bytes to one peer that did not read took 32 MiB, and the stream was still open. At 16 KiB a frame, one badge's eight streams had room for more than the heap.

**Cause.** Nothing added the streams up. And TLS writes each record into a buffer of 16 KiB, which waited whole for the socket, while only the record's own bytes were counted.

**Fix.** Each record is copied into a buffer of its own size. All streams together may hold an eighth of the heap, counting 400 bytes more for each frame. Beyond that, the one that holds most is closed.

**Review.** Both tests fail without the fix. The code was read for bytes that are never released: a write that fails releases its own, and a closed stream all of them. No new run was made.
