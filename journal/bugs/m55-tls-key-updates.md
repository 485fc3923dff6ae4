# M55. A stranger's TLS key updates filled a host's heap and held its network thread

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `HttpsTest.aClientIsServedButCannotUpdateItsKeysOrShakeHandsWithoutEnd`, `HomeListenerTest.aPeerThatKeepsUpdatingItsKeysIsDropped`, `TlsRecordLimitTest`
- **Cost:** HTTPS is TLS 1.2 only, so a new connection takes one more round trip unless it resumes a session

**How it showed.** One connection to the HTTPS port sent key updates and read nothing. In 25 s the server's live heap grew by over 100 MiB, and its network thread was 80% busy. One record of 15 KB with 3,000 key updates took that thread about 0.3 s.

**Cause.** The JDK works out a key update where it reads it, and not in the tasks that [H8](h8-https-handshakes.md) moved to another thread. It answers each one, and no limit counted those answers. Under TLS 1.2 a client could start any number of new handshakes instead.

**Fix.** `TlsRecordLimit` passes records on one by one, and closes a connection after 512 bytes of records that carry no data. After 8 KiB of a handshake it reads no more until that is over. It guards the HTTPS port and the home server's port for nodes.
That still lets one full record through, and a stranger could prepare thousands of connections. Nothing outside the JDK can look into a record first, so HTTPS now uses TLS 1.2, which has no key updates.

The port for nodes keeps TLS 1.3, which hides the badges' names. Only a badge gets as far as a key update there, and [it is charged for them](m70-key-updates-by-redialling.md).

**Review.** A badge got round the limit on the port for nodes by redialling, which is M70.
