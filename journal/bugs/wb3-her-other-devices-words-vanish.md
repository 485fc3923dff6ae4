# wb3. What she wrote on another device vanished at a host that was behind

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `LostHostIT.soDoesOneThatSheWroteOnAnotherDevice`
- **Cost:** none

**How it showed.** Her phone showed what her laptop had written, and dropped it with no mark when it moved to a gateway that lacked it.

**Cause.** The page left all of her own messages to its outbox, which has only what this browser signed.

**Fix.** Only what this browser signed is left to the outbox.
