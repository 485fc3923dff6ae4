# X31. Two phones that lost sight of each other on Wi-Fi sent each other events of long ago again

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `MeshPeerTest.aPushOfLongAgoIsNotSentAgainToAPeerThatHasForgottenItsNumber`
- **Cost:** none measured

**How it showed.** In seed 70 of `lab fuzz`, a run of losses parted two peers five minutes after the last message. When they met again, 19 kB of events went over the idle channel, which broke the limit on idle traffic.

**Cause.** Only one end may notice such a parting. It then counts the other's numbered pushes anew, and asks for the low numbers as if they had been lost. `Dispatch` still kept them.

**Fix.** A push is not sent again after four minutes. A true loss is reported sooner, and reconciliation finds any other. The seed passes.

**Review.** The test fails without the fix. No other attack was tried.
