# tb10. With round trips of 3.2 s a page never kept a stream

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `roaming.test.ts`
- **Cost:** On a slow link, a host that dies before its first line is left later

**How it showed.** After one break each message took 11 to 14 s, and a new stream.

**Cause.** A new stream's first line had 2.2 s. The search that followed gave the host 3 s, and then ended the stream, which was delivering by then.

**Fix.** The first line has three of the round trips that were measured on joining, if that is longer. A question that times out ends no stream that was heard meanwhile.
