# st11. 157 short messages in a private room that was filling ended their writer's badge

- **Status:** fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `LateKeysTest.aRoomThatFillsKeepsOneEpoch`, `inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber`, `aLargeRoomsKeysNeverTakeTheLastOfABadge`, `SignInKeysTest.soCanOneInAPrivateRoomAndNoRunReadsAnEarlierOnesTalk`, `PrivateTalkIT.aBrowserKeepsItsEpochWhenAnInviteeOfALargeRoomSignsIn`
- **Cost:** the digest of an audience is made otherwise, so each sealed room gets one new epoch after the upgrade, and the published vectors are new. Stored shares open as before. Someone who has only an eighth of her badge left makes no epoch and no grant in a room of more than 16. Once sign-ins have spent half a badge, a further one at the same host is not announced

**How it showed.** An attendee invited 250 people, and welcomed each who joined. Each welcome cost her 22 kB of key shares, until she could write in no room.

**Cause.** The digest of the audience had each member's membership event. A join changed it, though the readers stayed the same.

**Fix.** Among more than 16 users the digest leaves joins out. A writer checks an epoch with the list of invitees that its shares have, if all of those are still readers.

**What was tried.** Leaving joins out in every room failed `PrivateTalkIT.aBrowserGrantsTheKeyToAnInviteeOfWhomItsGatewayHadNotHeard`. A new member's first post used to make an epoch, which could be granted to someone whom she had not heard of. Under an older epoch that is [R104](r104-invitee-cannot-read-a-racing-message.md).

**Invitees who sign in only as they join.** Each was a new device, and so made an epoch, which then had to be granted to all who came later. A writer now keeps to its epoch while the only new devices are those to which it grants that epoch anyway. So nobody gets a key that she would not have got, and nobody has to trust another's grant. Each writer pays one grant for each invitee.

**The last of a badge.** Invitations one by one, leaves and second devices must still each make an epoch, or a reader would get talk that is not hers. No scheme of keys bounds that. So a large room's keys stop short of the end of a badge. The writer is told that she can write there once another member has, and keeps some 1,500 messages.

**A script that signs in at each run.** In a private room each of its sign-ins was a device ([cl2](cl2-a-copied-badge-reads-past-talk.md)), and about 135 spent its badge. Once half the badge is spent and the host has 32 of its devices, a sign-in now takes one of them over, as in [te7](te7-the-ninth-sign-in-shares-a-device.md). The host notes its last arrival, and opens no earlier post for that device. It has all the keys anyway, so a copy of the badge reads as little of the past as with a new device, but for talk that is still on its way. The device that has gone longest without a call is taken, and never the one with the password.

| Option | Why not |
| --- | --- |
| Refuse the sign-in | That ends the script's voice all the same |
| Take a device over from the 33rd sign-in on | A copied badge would be unannounced sooner than it need be |
| Let such a sign-in write, and not read | A member would lose talk that was written for her |
