# R104. An invitee cannot read a private message whose writer had not seen the invitation

- **Status:** open
- **Found by:** a review of [private talk](../private-talk.md)
- **Test:** `LateKeysTest.anInviteeReadsALaterMessageWhoseWriterHadNotHeardOfTheInvitation`, which is expected to fail
- **Cost:** none

**How it shows.** Ana invites Cy to a sealed room that is in use. Ben, who has not heard of that, writes under the epoch that he has used so far. His message comes after the invitation, and Cy sees "This message was not encrypted for this device". Direct messages are not affected, since their invitation is older than every epoch.

**Why it stays.** These were worked through against the code. None was built.

| Option | What speaks against it |
| --- | --- |
| Grant Cy the epoch | He could read all that was said under it before his invitation |
| Change the epoch every minute, so that a grant discloses less | It still discloses some. A share has 180 bytes and 69 for each device, so slow talk in a room of 20 devices would cost about ten times its bytes |
| Ben's device posts the text again, as an edit | It signs in his name what he did not ask for, can undo an edit from his other device, and cannot carry a file or a reaction |
| Ben's device grants the key of each such post | This is the one that could work. It needs a new form of share, in Java and in the app. A post's key is not bound to the epoch's id, and AES-GCM-SIV does not commit to its key, so Ben could make one post read differently for Cy. That must be solved first |

The last two share a danger. An invitation can be backdated, so a member could make the others' devices hand an accomplice all that they have written under a long epoch.

Among more than 16 users a join no longer makes an epoch ([st11](st11-welcomes-spend-a-badge.md)). So there it can also hit the first post after a join.

Ben can edit the message or send it again once he has the invitation. Cy can read either.
