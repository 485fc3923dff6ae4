# Y20. At the end of a row of Android phones, messages were minutes late under heavy talk

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `ExtrasTest.messagesAreShownWhileTheTalkGoesOn`
- **Cost:** none measured

**How it showed.** Seed 20 of `lab fuzz --endless` caught up in 250 s, against a limit of 180 s.

**Cause.** The third phone of four heard both its neighbours repeat the talk, and found its broadcasts swamped. The fourth heard less, and so still offered itself as a well. The third took it for its feeder and stopped listening. It was the fourth's only relay, so both were cut off for 30 s, again and again.

**Fix.** A well that only listens tells a swamped peer that it is three connections from a network, which is what that peer counts for itself. The peer therefore goes on relaying, and dials others. Only the peer that claims to be swamped is told so, and a false claim harms nobody else.

Seed 20 now catches up in 21 s. On eight seeds of the same venue the worst case fell from 250 s to 62 s, and no message was late in the 51 venues with a floor among seeds 1 to 150.

**Review.** 199 random rows of four to nine Android phones were simulated, with pockets, other rooms, wrong clocks, outages, restarts and full disks. Nothing was lost and no views differed. On the 97 that were also run before the fix, the waits were much the same.
