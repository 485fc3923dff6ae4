# M51. A stranger at the same address could keep a user from signing in with a password

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `HostingTest.aStrangerAtTheSameAddressCannotUseUpAnyonesSignIns`
- **Cost:** a password can be guessed at the full rate of requests, as a token always could

**How it showed.** After 20 wrong passwords for a user, the right one got 429 from that address. One guess in 3 s kept it so, and a whole venue can be behind one address.

**Cause.** The limit on wrong passwords was checked before the password was.

**Fix.** The password is checked first, and the right one always passes. The limit protected nothing: a drawn password has 100 bits, and the node's own is also a token, which never had such a limit.

**Review.** Guessing now has no limit of its own, and the 429 only advises. By reading, a guest cannot choose a password, and the node's own is drawn with 120 bits. An operator who replaces that one must give 16 characters, and it could always be guessed as a token.
