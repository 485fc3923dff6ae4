# ve1. A device that was taken over leaked talk, lost it, and never signed out

- **Status:** fixed
- **Found by:** an outside test of the fixes (also ve2 and ve3)
- **Test:** `SignInKeysTest.oneInAPrivateRoomIsRefusedInTheEndAndSharesNoDevice`, `aHostThatHasLostHerJoinGivesNoDeviceAgainThatHadPrivateTalk`
- **Cost:** a script in a private room that signs in with its badge at each run is refused at its 65th

The fix of [st11](st11-welcomes-spend-a-badge.md) brought all three in. Each needs a badge that is half spent.

| | How it showed | Cause | The first fix |
| --- | --- | --- | --- |
| ve1 | A copy of the badge took a device over, signed in again after a restart, and read all the earlier talk | The bound held for the reader, and not for inherited keys | It holds for each key. Its time is in the device's line, and stands in for the arrival after a lost store |
| ve2 | After the host's new password she could read nothing | A takeover inherits nothing | A sign-in that has something to inherit makes a device |
| ve3 | Her last device never signed out | Every logout left its device for the next sign-in | That begins only once three quarters are spent |

**Why the rest of ve3 stayed.** A sign-out is final, so the sign-in after it needs an enrolment, and a badge pays for some 135. The host cannot know which logout is the last. So either some logout signs no device out, or the script ends its owner's voice, which is the worse. Members still see that the host can read. Signing the spare out after some hours without a sign-in would shorten this, and was not tried.

**The second fix.** There was a third way: to refuse the script, openly, while half of the badge is left. [No device that may have had private talk is given again](../keys-and-tokens-together.md), so every logout of such a user signs her device out.
