# aq5. A second device that signs in beyond a split misses what is written meanwhile

- **Status:** open
- **Found by:** an outside test of the app's screens
- **Test:** `OwedKeysTest.aSecondDeviceThatSignedInBeyondASplitReadsWhatWasWrittenAfterThat`, expected to fail
- **Cost:** none

**How it showed.** Someone signed in with a second browser at a gateway that was cut off. Her partner wrote at another. After the split her first browser read that, and the second never did.

**Cause.** The writer had not heard of the device, and nothing says when it was enrolled.

**Why it is open.** These were weighed, and none was built.

| Option | Outcome |
| --- | --- |
| A time in the enrolment, or in the device's first event | The badge signs both. Whoever copies a badge on the last day can claim the first, and read everything |
| Grant if the writer's node was cut off when it wrote | Then a copy reads all that was written during any split, and a venue is often split |
| The host signs when it first held the enrolment | Sound if hosts' clocks are trusted that far. It needs a new kind of event, and does nothing for a phone's own node |
| Her first device approves the second, and hands over its keys | Sound, and how other messengers do it. It is a new feature |

If it is her only device, [she does read it](aq1-a-signed-out-member-is-left-out.md), provided that the writer knew that she had none.
