# st11. 157 short messages in a private room that was filling ended their writer's badge

- **Status:** partly fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `LateKeysTest.aRoomThatFillsKeepsOneEpoch`. `inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber` is expected to fail
- **Cost:** the digest of an audience is made otherwise, so each sealed room gets one new epoch after the upgrade, and the published vectors are new. Stored shares open as before

**How it showed.** An attendee invited 250 people, and welcomed each who joined. Each welcome cost her 22 kB of key shares, until she could write in no room.

**Cause.** The digest of the audience had each member's membership event. A join changed it, though the readers stayed the same.

**Fix.** Among more than 16 users the digest leaves joins out. A writer checks an epoch with the list of invitees that its shares have, if all of those are still readers.

**What was tried.** Leaving joins out in every room failed `PrivateTalkIT.aBrowserGrantsTheKeyToAnInviteeOfWhomItsGatewayHadNotHeard`. A new member's first post used to make an epoch, which could be granted to someone whom she had not heard of. Under an older epoch that is [R104](r104-invitee-cannot-read-a-racing-message.md).

**What stays.** An invitee who signs in only as she joins is a new device, and so still makes an epoch. Each later one must then be granted all the earlier epochs. The next step is to let a grant extend the present epoch to her device. A browser must then check grants as it checks shares, and writers must trust a grant that they have checked. That was not built.
