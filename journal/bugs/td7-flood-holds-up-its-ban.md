# td7. A flood held up its own author's ban at the home server

- **Status:** fixed
- **Found by:** an attack on the guard and on version 4 of the rules
- **Test:** `CutGuardTest.aFloodBehindAThinLineDoesNotHoldUpItsAuthorsBan`
- **Cost:** a sanction in one room can be signed without all of its subject's backlog if he goes on writing. Servers restore 256 messages of it

**How it showed.** Behind a line of 100 kbit/s, he kept his ban at 503 for over 200 s, while 1,106 more of his messages showed.

**Cause.** [The guard](sv1-ban-at-a-home-that-is-behind.md) waited while a catch-up came in, and his flood was that catch-up.

**Fix.** The wait ends once two later polls have named new tips, which takes three tries of 8 s. A backlog whose author is silent is still waited for.
