# cl2. A copied badge read past private talk, unannounced

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `SignInKeysTest.afterAStartHerTokenAndPasswordReadOnAndACopyThatComesFirstReadsNothing`, `SignInFaultsTest`
- **Cost:** each sign-in with a badge is an enrolment, of which an attendee's allowance has about 160. A client that signs in again with the badge, and not with its password, no longer reads the past

**How it showed.** Ana used a stock client at a host. A copy of her badge signed in there, and read all her sealed rooms. No new device was shown.

**Cause.** A host had one device for each user, and gave it to every sign-in.

**Fix.** Each sign-in makes a device, and the user's note has a line for each. Earlier ones go on working. Transaction ids and the password stay under the first device, so a retry across a sign-in sends nothing twice, and a new password still replaces the last. Someone who has 32 devices and was never in a sealed room gets the last again, or a bot that signs in at each start would spend its badge.

**What was weighed.** A new device only after a logout leaves the usual case, in which Ana is signed in. A new device that replaces the old one lets the copy destroy her history.

**Who inherited.** After an upgrade, a lost store or a change of the host's password, the badge is all that a guest can show, and she must not lose her talk ([cn7](cn7-a-new-store-loses-hosted-keys.md)). So the first sign-in then inherits the keys of the devices that have not signed out, and have not been used since. At first that held after every start, and without end. A host now notes outside its store a digest of what opened each device when its client last called. If that still fits, no token was lost, and the device can be inherited only for ten minutes after the start.

**Why no fix seemed to remove the rest.** A copy that came before Ana's client did was the heir, and was announced.

- Where the tokens are lost, Ana and the copy hold the same secret and send the same requests. Either both read or neither does.
- After a plain start, a client that signed in with its badge again read its talk at `06b0d33a`. Those too are the very requests of a copy, and lost talk was judged the worse. [The strict variant](cl2-no-grace-after-a-plain-start.patch) has no such ten minutes, and passes the test that is expected to fail.
- A standby has its own folder, so it has no digest of a device that has not yet called there. Sharing the digests through the database was not tried, since an older dump would bring older ones along.

**The second fix.** All three take for granted that a start can lose tokens and keep keys. [One record has both now](../keys-and-tokens-together.md), and nobody inherits.
