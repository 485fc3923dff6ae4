# W60. A reply that was begun in one hall and sent in the next lost its quote, though the halls met again

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `MovingIT.aReplyThatIsBegunInOneHallAndSentInTheNextKeepsItsQuote`
- **Cost:** none measured

**How it showed.** She tapped Reply, walked across a split, and sent the answer there. After the heal it still waited. It would have gone without its quote after 15 minutes, or never if she chose to keep waiting.

**Cause.** The place that [W1's fix](w1-refused-after-a-move.md) keeps for a reply came just after the last event on the screen. The new host lacked the question, so that was no longer on the screen, and the place lay before it. No reply can stand there. The outside check's model remembered the latest time that it had ever shown, and so did not have the fault.

**Fix.** Tapping Reply notes the time of the message, in the storage that also has the draft, and the place comes after that too. The test failed before, and passes now.
