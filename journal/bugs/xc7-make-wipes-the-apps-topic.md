# xc7. `venue make` wiped a topic that was set in the app

- **Status:** fixed for the topic
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueMakeTest.noTopicInTheFileLeavesTheAppsAlone`
- **Cost:** taking a topic out of the file no longer clears one that was set in the app since

**How it showed.** A listed room lost its talks when their track was renamed. The folder then withdrew the topic that it had suggested, and with it the moderator's.

**Cause.** An empty topic was signed as the file's own wish if the room had no talks, and as a suggestion if it had some.

**Fix.** No topic in the file is always only a suggestion.

**What is left.** A track that has a `[room]` section of its old name gets a new room when it is renamed, with no note. With no server's history at hand, the folder cannot see the app's topic (N92).
