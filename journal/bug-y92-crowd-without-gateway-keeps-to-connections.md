# Y92. After heavy talk, a crowd that has lost its gateway sends its own talk over connections, and fills the channel

- **Status:** open
- **Test:** expected to fail: `BusyVenueTest.soDoesOneThatHasLostItsGateway`
- **Cost:** none, since nothing was changed
- **Known issue:** If a hall of 100 phones is far behind in other rooms, loses its gateway, and then talks at about three messages a second, a tenth of those messages take 4 to 9 s or more, and not under a second. Nothing is lost.

**How it showed.** 100 phones heard 40 s of heavy talk in other rooms, and their gateway stopped. Seventy seconds later they talked in one room. The p90 was 4.0 to 8.6 s in five runs, and the air carried up to 116 of its 125 kB/s.
At b74c21f4, and without the fix to [Y53](bug-y53-floor-jams-after-the-talk.md), the p90 was 0.7 s. No run has yet exceeded the brief's 10 s.

**Cause.** That fix keeps a crowd on its connections until a copy of its own talk for each radio would take half the channel. It does not count what else the connections carry. Without a gateway the phones also exchange their different parts of the backlog, which took 40 to 70 kB/s for five minutes in a run with little talk.

**Tried.** Nothing. Left to try: return to the broadcasts when the connections show a lasting queue, or when no feeder leads to a network.
