# sy2. With no server, an invitation does not cross one stranger

- **Status:** fixed, in the groups in which rooms are flooded
- **Found by:** an outside test of phones as real processes
- **Test:** `PartialPhoneTest.withNoServerInvitationsComeFromTheirWritersThroughAStranger`
- **Cost:** one more query in each flood, of about 15 bytes and four for each invitation that the phone holds; a new kind of question

**How it showed.** Ana began a direct conversation while Bob was offline, and it reached the home server. Later both were in a hall that was cut off, two Bluetooth hops apart. Their shared room worked, but he got neither the invitation nor what she wrote there.

**Cause.** What a server has is not pushed again. A phone asked for its user's invitations only towards the root, and the last node answered from its own store.

**Fix.** A phone that floods its rooms now floods a question for its invitations too (`InvitationRound`). The question lists those that it holds, so only a node with news answers with any. A relay passes one answer back, so the phone asks again for as long as it gains something.

| Option | |
| --- | --- |
| Flood the usual question | It has only a sum, so every stranger answers with the part that it holds, and relays would have to merge those |
| Have the inviter offer it to the invitee's inbox | Listeners of a broadcast subscribe nowhere, and it needs the inviter herself to be there |
| A question that lists what is held | Chosen |

**What failed first.** With two writers, only the first invitation came. All phones flood at about the same moment, a relay whose air is busy passes no flood on, and the next one was half an hour off. So a relay passes this question on even when it is busy.
The first tests passed without the fix, since spare air copied the writer's small store.

**What remains.** A dense crowd of 16 radios or more floods nothing. With no server in reach, an invitation that was made while its addressee was away still comes there only if a holder is on her way to the root.

`PartialPhoneTest.soTheyDoInACrowd` shows that, and is expected to fail.

A small group can fail too, for a cause that is not traced. The test's story was run with new phones added, which hear only the invitee and the stranger. With none or one, both invitations came within a minute. With 2, 4 or 8, one of the two had not come after 4,000 s. With 16 on an air that reports no crowd, both came after 434 s. Each figure is one seed, in virtual time.
