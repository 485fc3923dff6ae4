# H8. A stranger's TLS handshakes on the HTTPS port froze the home server's links

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HttpsTest.aHandshakeIsNotWorkedOutOnTheThreadThatServesConnections`, `StrangersQueueTest`
- **Cost:** HTTPS no longer allows P-521 or finite-field groups

**How it showed.** A wave of 1,000 replayed hellos for P-521 held the only network thread for 10 s, and messages between the halls waited as long.

**Cause.** The client API shares the links' thread, and did its handshakes there.

**Fix.** A `StrangersQueue` does them on a thread of its own, where addresses take turns. The step of a connection that has closed is skipped. `CheapGroups`
refuses the costliest key exchanges.

In the reproduction the slowest message now takes 0.6 s.

**Review.** P-521 and finite-field groups were asked for under TLS 1.2 and 1.3, and none was agreed to. Two other shapes got round the fix, and are mended: [key updates](m55-tls-key-updates.md), and [handshakes on the port for nodes](m56-handshakes-on-the-home-link.md).
