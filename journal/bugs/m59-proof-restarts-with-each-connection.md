# M59. Over connections that kept breaking, the proof of an overdraft could still fail for ever

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `HeldUpTalkTest.soItDoesThoughNoStreamLastsLong`
- **Cost:** none measured

**How it showed.** A gateway held another event with the hint of one in a proof, as in [R3](r3-proof-of-an-overdraft-fails.md), and each of its streams lasted 2 s. After a hundred of them it still did not know of the overdraft. Streams of 20 s were enough for that short proof, but a long one takes 20 times as many requests.

**Cause.** Only every fourth pass over a proof sends its events, and each connection counted the passes from nought.

**Fix.** The count goes on from that of the same device's last connection.

**Review.** Its test fails without the fix. From the code, the count is lost at the sender's restart, or when 1,024 other counts push it out, and that costs at most three more passes each time. No new run was made.
