# R102. A busy node could open a second stream to the home server, and keep both

- **Status:** fixed
- **Found by:** a developer, while fixing [R90](r90-kept-lists-hold-up-talk-on-a-stream.md)
- **Test:** `HomeDiallerTest.aCallWhileAStreamIsOpenDoesNothing`
- **Cost:** none measured

**How it showed.** Now and then a new phone on a loaded machine had two streams to the home server. The backlog on one shared the thin line with the tour on the other, so in one run it exchanged 1,190 kB before it showed new talk, where other phones exchanged 820 kB.

**Cause.** Sync dials every half second until it hears of a stream. If it was busy when the first opened, its next call began another.

**Fix.** `HomeDialler` does nothing while it has a stream.
