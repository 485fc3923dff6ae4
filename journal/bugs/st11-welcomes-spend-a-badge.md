# st11. 157 short messages in a private room that was filling ended their writer's badge

- **Status:** fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `LateKeysTest.aRoomThatFillsKeepsOneEpoch`, `inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber`, `aLargeRoomsKeysNeverTakeTheLastOfABadge`, `PrivateTalkIT.aBrowserKeepsItsEpochWhenAnInviteeOfALargeRoomSignsIn`
- **Cost:** the digest of an audience is made otherwise, so each sealed room gets one new epoch after the upgrade, and the published vectors are new. Stored shares open as before. Someone who has only an eighth of her badge left makes no epoch and no grant in a room of more than 16

**How it showed.** An attendee invited 250 people, and welcomed each who joined. Each welcome cost her 22 kB of key shares, until she could write in no room.

**Cause.** The digest of the audience had each member's membership event. A join changed it, though the readers stayed the same.

**Fix.** Among more than 16 users the digest leaves joins out. A writer checks an epoch with the list of invitees that its shares have, if all of those are still readers.

**What was tried.** Leaving joins out in every room failed `PrivateTalkIT.aBrowserGrantsTheKeyToAnInviteeOfWhomItsGatewayHadNotHeard`. A new member's first post used to make an epoch, which could be granted to someone whom she had not heard of. Under an older epoch that is [R104](r104-invitee-cannot-read-a-racing-message.md).

**Invitees who sign in only as they join.** Each was a new device, and so made an epoch, which then had to be granted to all who came later. A writer now keeps to its epoch while the only new devices are those to which it grants that epoch anyway. So nobody gets a key that she would not have got, and nobody has to trust another's grant. Each writer pays one grant for each invitee.

**The last of a badge.** Invitations one by one, leaves and second devices must still each make an epoch, or a reader would get talk that is not hers. No scheme of keys bounds that. So a large room's keys stop short of the end of a badge. The writer is told that she can write there once another member has, and keeps some 1,500 messages.
