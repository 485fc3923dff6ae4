# M72. Key updates in a handshake's last record were neither charged for nor refused

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `HomeListenerTest.keyUpdatesInAHandshakesLastRecordAreNotWorkedOut`
- **Cost:** a large frame that comes close behind a handshake is read only when that is over

**How it showed.** In an attack on [the fix of M70](m70-key-updates-by-redialling.md). A badge put 3,000 key updates in the record of its `Finished` message. The home server's network thread worked through all of them at each of 90 calls, and the badge was never turned away.

**Cause.** TLS reads a whole record before anyone hears that the handshake is over. So the badge was charged before that record was counted, and could only have been refused after the work.

**Fix.** During a handshake, the first encrypted record may have 1,536 bytes and each later one 256. A larger one waits until the handshake is over, so a handshake that needs it times out. An honest client's certificate, signature and `Finished` take under 900 bytes together. `TlsRecordLimitTest` now sends records of the handshake's type, so that it still meets the limit of 8 KiB.
