# M70. One badge could hold the home server's network thread by redialling with key updates

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `HomeListenerTest.aBadgeThatKeepsRediallingWithRecordsThatCarryNoDataIsTurnedAway`
- **Cost:** a badge that sends over 128 KB of such records gets no new stream until it has waited a second for each further kilobyte

**How it showed.** One attendee's badge dialled the port for nodes in a loop, and sent one record of 3,000 key updates each time. Each cost the network thread 70 to 85 ms, and it was 80% busy.

**Cause.** [M55](m55-tls-key-updates.md) closed the stream, but a new one costs nothing. A record that came close behind the handshake was also counted as part of it, and so did not even close the stream.

**Fix.** A badge is charged for whatever it sends before its handshake ends, beyond 2 KiB, and for later records without data. One that owes too much is turned away before TLS reads another record. The same loop then cost that thread 3 ms for each call, which [the turnstile](../../docs/links.md#internet) bounds.

**Review.** Its test fails without the fix. A client that was written for the purpose got round it with key updates in the handshake's last record, which is [M72](m72-key-updates-behind-finished.md).
