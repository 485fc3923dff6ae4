# KB32. A device that has signed out is still given every new key

- **Status:** open
- **Found by:** a review of the code
- **Test:** `SignInKeysTest.aDeviceThatHasSignedOutIsGivenNoNewKey`, which is expected to fail
- **Cost:** none

**How it shows.** The device stays under "Who can read". A browser has deleted its key, but whoever copied that earlier reads on. A host keeps a hosted device's key, though no sign-in can read with it.

**Why it stays.** Only the venue's key can sign a revocation. A device would need a new kind of event by which it ends itself, which every phone in its rooms must fetch, and which a browser that signs out offline must deliver later. That was not built.
