# cl2. A copied badge read past private talk, unannounced

- **Status:** partly fixed
- **Found by:** an outside test of the clients
- **Test:** `SignInKeysTest`. `aCopyThatComesFirstAfterAStartReadsNothingEarlier` is expected to fail
- **Cost:** each sign-in with a badge is an enrolment, of which an attendee's allowance has about 160. A client that signs in again with the badge, and not with its password, no longer reads the past

**How it showed.** Ana used a stock client at a host. A copy of her badge signed in there, and read all her sealed rooms. No new device was shown.

**Cause.** A host had one device for each user, and gave it to every sign-in.

**Fix.** Each sign-in makes a device, and the user's note has a line for each. Earlier ones go on working. Transaction ids and the password stay under the first device, so a retry across a sign-in sends nothing twice, and a new password still replaces the last. Someone who has 32 devices and was never in a sealed room gets the last again, or a bot that signs in at each start would spend its badge.

**What was weighed.** A new device only after a logout leaves the usual case, in which Ana is signed in. A new device that replaces the old one lets the copy destroy her history.

**What stays.** After an upgrade, a restore or a change of the host's password, the badge is all that a guest can show, and she must not lose her talk ([cn7](cn7-a-new-store-loses-hosted-keys.md)). A host cannot tell every such start from a plain one. So the first sign-in after a start inherits the keys of the devices that have not signed out, and have not been used since. A copy that comes before Ana's client does is that heir. It is announced.
