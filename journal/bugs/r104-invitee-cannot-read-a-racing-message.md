# R104. An invitee could not read a private message whose writer had not seen the invitation

- **Status:** fixed
- **Found by:** a review of [private talk](../private-talk.md)
- **Test:** `LateKeysTest.anInviteeReadsALaterMessageWhoseWriterHadNotHeardOfTheInvitation`, `WhoReadsTest`, `PrivateTalkIT.aBrowserGivesAnInviteeTheKeyOfAPostThatRacedHerInvitation`
- **Cost:** one key share for each post that raced an invitation. Each has the room's clients read it again

**How it showed.** Ana invited Cy to a sealed room that was in use. Ben, who had not heard of that, wrote under the epoch that he had used so far. Cy saw "This message was not encrypted for this device".

**Cause.** Only a whole epoch could be granted, and this one had talk from before the invitation.

**Fix.** Ben's device gives Cy [the key of each such post](../../docs/encryption.md#post-keys). Three things had spoken against that.

- It seemed to need a new form. A post's key has the size of an epoch's secret, so the usual share carries it.
- AES-GCM-SIV does not commit to its key, so Ben could make one post read differently for Cy. A commitment in the post would break its 40 bytes. But the share names a hash of its secret, and all members get it. Whoever has another key shows the post as damaged, as if Ben had edited it.
- An invitation can be backdated. It counts only if it comes from someone who has the key anyway, and a device signs 256 at most.

| Option | Why not |
| --- | --- |
| Grant Cy the epoch | He could read all that was said under it before his invitation |
| Change the epoch every minute, so that a grant discloses less | It still discloses some. A share has 180 bytes and 69 for each device, so slow talk in a room of 20 devices would cost about ten times its bytes |
| Ben's device posts the text again, as an edit | It signs in his name what he did not ask for, can undo an edit from his other device, and cannot carry a file or a reaction |
| A ratchet, so that a late secret opens only later posts | Every post would need its index, and no stored post could be mended |

**Its limits.** The writer's device must come back, and still be a member.

`WhoReadsTest` found one more at its seed 14: the writer had seen the inviter leave, and not her invitation. A key for that guest would give a leaver's accomplice all that was said since the leave ([KB30](kb30-a-leaver-invites-an-accomplice.md)). So none is given, and the test excuses a late invitation that leads through someone who has left.

That limit cannot be lifted, since the honest guest and the accomplice leave the same events (`LateKeysTest.aGuestGetsNoKeyForAPostWhoseWriterHadSeenHerInviterLeaveAndNotHerInvitation`).

**A returning invitee.** At first nobody who had ever left got such a key, since a writer who has seen her go is promised to give her none. That guarded nothing: the new invitation comes from someone who can read the post, and could forward it. Now only a departure that follows the invitation bars her (`aReturningInviteeReadsWhatRacedHerInvitationAndNothingFromHerAbsence`). A browser notes when each leaver last went, or a later host could show it her first invitation. The joins of her earlier stay are measured against the post and not its epoch, or the device of that stay would have kept the key from the one with which she returns.

The app also told her that her own badge had a new device. It had forgotten her devices when she left, as it does those of any leaver.
