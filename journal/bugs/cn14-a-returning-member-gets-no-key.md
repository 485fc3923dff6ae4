# cn14. A member who was invited back got no key on her new device

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `LateKeysTest.aMemberWhoIsInvitedBackGetsTheNewKeyOnANewDeviceAndNoOldOne`
- **Cost:** one more grant in that case

**How it showed.** Ana left a sealed room and was invited again. Bo wrote. She joined with a new device, which never read it.

**Cause.** No device is owed an epoch if any that has signed one of the user's joins has it. That counted the device of her first stay.

**Fix.** For each epoch, the joins of a stay that ended before it no longer count once she has come back.

**What was tried.** Counting only the joins after her last departure would give the new device the epochs of her first stay. Dropping the old joins at any departure, with no later join, failed `SealedHistoriesTest`: a device that was owed a key got none.
