# cn2. A resumed stream skipped a key that came late

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `SealedRoomsTest.aStreamThatResumesAfterARestartIsToldOfALateKey`
- **Cost:** a room with a grant among the missed events is read again

**How it showed.** A page waited for a key. The grant came while its stream was broken. After a restart, or at another host, the stream went on as if nothing had changed.

**Cause.** A stream goes on from its cursor unless a missed event can change older ones. Only sanctions counted as such. A running host remembered the grant in memory.

**Fix.** `Sanctions.isAmong` counts a late key too. Stock clients' gaps use the same test.
