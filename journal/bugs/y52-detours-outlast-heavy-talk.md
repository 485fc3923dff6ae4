# Y52. Twenty busy seconds sent talk the long way round for 15 minutes

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `BusyVenueTest.talkTakesTheShortWayRoundARingAgainSoonAfterABusySpell`
- **Cost:** none measured

**How it showed.** A hundred phones on lossy connections had a gateway at their edge. Two minutes after a burst of 60 messages in other rooms, their own talk had a median of 6.1 s and a p90 of 9.2 s. Without the burst these were 3.0 and 5.3 s.

**Cause.** Under heavy talk, events follow one tree from the gateway, and not the shortest paths from each author. A node counted the talk as heavy for 15 minutes, so that no feeder would leave that tree before its children had the backlog.

**Fix.** The state ends a minute after the heavy talk, or after the node's own backlog if that is later. A feeder stays for as long as it has a child, so the tree comes apart from its edge. The same venue now has 3.1 and 5.4 s.

**Review.** The fix made phones leave a slow feed too early, which is [Y74](y74-child-leaves-a-slow-feed.md).
