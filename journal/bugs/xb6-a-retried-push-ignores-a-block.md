# xb6. A push that is tried again ignores a block and a mute

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `NotifierTest.aPushThatIsTriedAgainHeedsABlockThatCameMeanwhile`
- **Cost:** each attempt reads the user's subscriptions and choices on the node's thread

**What should hold.** Nothing is pushed from someone who is blocked, or from a muted room.

**How it showed.** The push service answers 503. Cy mentions Ana, and Bob does in another room. She blocks Cy and mutes that room, and the home server has both choices and her renewed subscription. Ten seconds later the service recovers. Both are pushed, with their texts.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `cli/push/Notifier.tellInTurns` asks `wants`, `isFor` and `isRevoked` once, when it queues. Each try, for six hours, reads only the words again. By reading, a revoked device and someone who was put out of the room are pushed too. It is not cx2: the server has the newest choice.

**Fix.** Each attempt asks again whether the device still has that subscription, whether the message is still for her, and whether she still wants it. The test shows the block. The other cases go the same way, and were not run.
