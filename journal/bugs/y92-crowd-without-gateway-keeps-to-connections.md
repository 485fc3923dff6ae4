# Y92. After heavy talk, a crowd that has lost its gateway sends its own talk over connections, and fills the channel

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `BusyVenueTest.soDoesOneThatHasLostItsGateway`
- **Cost:** such a crowd returns to the broadcasts for lighter talk, and its hubs may then broadcast some of the backlog

**How it showed.** 100 phones heard 40 s of heavy talk in other rooms, and their gateway stopped. Seventy seconds later they talked in one room. The p90 was 4.0 to 8.6 s in five runs, and the air carried up to 116 of its 125 kB/s.
At b74c21f4, and without the fix to [Y53](y53-floor-jams-after-the-talk.md), the p90 was 0.7 s. No run has yet exceeded the promised 10 s.

**Cause.** That fix keeps a crowd on its connections until a copy of its own talk for each radio would take half the channel. It does not count what else the connections carry. Without a gateway the phones also exchange their different parts of the backlog, which took 40 to 70 kB/s for five minutes in a run with little talk.

**Fix.** Where the feeders lead to no faster network, the crowd's own talk may take only a sixth of the channel on the connections. On four seeds the air now carries 38 to 77 kB/s, against 114 to 119, and the p90 is 1.3 to 6.0 s.
At half that talk it carries 39 and 54 kB/s. With a quarter of the channel, one seed still took 85 kB/s.
