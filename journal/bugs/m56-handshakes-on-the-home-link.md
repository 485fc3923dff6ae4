# M56. A stranger's handshakes on the home server's port for nodes ran on the thread of all its links

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `HomeListenerTest.aHandshakeIsNotWorkedOutOnTheThreadThatServesAllLinks`, `HomeListenerTest.aCostlyKeyExchangeIsRefused`
- **Cost:** one more thread while handshakes go on; P-521 is refused on that port too

**How it showed.** A stranger's hello took the network thread 10 ms on a busy machine, and 20 ms with P-521. The port lets 100 begin each second, and 500 be under way. So a stranger could take all of that thread, or hold 500 hellos back and stop it for 5 to 10 s. Only the cost of single hellos was measured.

**Cause.** The fix of [H8](h8-https-handshakes.md) covered only the HTTPS port.

**Fix.** These handshakes go through a `StrangersQueue` too, with the same key exchanges.

**Review.** A badge could still hold that thread with key updates, which is [M70](m70-key-updates-by-redialling.md).
