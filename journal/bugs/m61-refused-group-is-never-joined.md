# M61. A node that was once refused the multicast group never listened to it on that network

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `LocalNetworkIT.aNodeListensOnceTheSystemLetsItJoinTheGroup`
- **Cost:** none measured

**How it showed.** A node started while the system allowed no more multicast groups. The limit was then raised, and 90 s later the node still did not listen.

**Cause.** An interface counted as joined whether or not the join had worked.

**Fix.** The join is tried again each time that the node looks at its interfaces.
