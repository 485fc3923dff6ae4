# te2. An heir granted no key

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.anHeirGrantsWhatARestoredDeviceOwes`
- **Cost:** none

**How it showed.** Ana wrote to Bo before he had signed in, and her host's store was restored. He waited for the key for ever.

**Cause.** A restored device may not sign, and no share lists its heir.

**Fix.** The heir signs the grants that the restored device owes.
