# aq2. A writer's sign-out took the only key to her message

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `OwedKeysIT`, `OwedKeysTest.aBrowsersNextDeviceTakesOverALoneKeyWhichThenStillHasOneHolder`, `readers.test.ts`
- **Cost:** until its readers have had it, that key is among what a sign-out encrypts to the badge. So the badge and that browser together open those messages of her own

**How it showed.** Ana wrote to someone who had not signed in, and then signed out and in. She could not read her message, and its reader waited for the key for good.

**Cause.** The epoch was sealed to her device alone, and a sign-out deletes that device's key.

**Fix.** `Readers` keeps the secret of such an epoch until it has been granted to all whom it is for. Her next device in that browser grants it to itself, and from then on owes what the first did. A grant to oneself does not move the delivery mark.

**Options.** Keeping the old device's key would open all her earlier talk. Sending the texts again would show each message twice, once unreadable. Nobody else can write under an epoch that lists one device, so its secret opens only her own words.
