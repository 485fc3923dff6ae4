# N13. An export showed a topic that had been deleted

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `ExportTest.aDeletedTopicIsLeftOut`
- **Cost:** none measured

**How it showed.** A moderator deleted a topic, and members no longer saw it. The export printed it in full. A room's name went the same way.

**Cause.** `Transcript` looked for a redaction only on messages.

**Fix.** A deleted name or topic reads "set the topic (deleted)", in both formats. The reproduction passes.

**Review.** The test fails without the fix. A real node's export, in both formats, showed nothing of a deleted name, topic, edit, edited message or reaction.
