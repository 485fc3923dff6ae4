# RG16. A walker's message stopped at her new parent

- **Status:** fixed
- **Found by:** the project's own tests, after a change to sync had redrawn `small-rooms`
- **Test:** `NewChildTest`, `AcceptanceTest` (`small-rooms`)
- **Cost:** one more name for such a message

**How it showed.** One member had a message after 63 s, by a routine sweep. So the scenario caught up in 41 s, for a limit of 30.

**Cause.** The author sent it into a connection that was breaking, and also to a peer that had just come. That peer left it to the author's own parent. A second later it was that parent, and was named the message.
A new parent passes up only what it fetches, and this one had nothing to fetch.

**Fix.** A node remembers the talk that it has left to its source, where no broadcast carries it. If that source names it as a child, the node names it to its own parent (`TreeForwarder.heardNamed`).
