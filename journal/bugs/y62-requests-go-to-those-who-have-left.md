# Y62. A phone went on asking a neighbour that was out of range for a message that its own hub held

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `LostSourceTest`
- **Cost:** while those who named an event are silent, every second request goes to a node that may not hold it

**How it showed.** In a run of `hall` with a trial change to the election, one phone still lacked a message 140 s after it was said, and the views differed at the end.
For the last 80 s it had been asking a hub 20 m away, which hardly heard it.

**Cause.** An event was asked only of those who had named it, ten times and at growing gaps. Meanwhile the parent's digests were passed over, since the difference was on order.
And the two copies of an insistent answer shared one frame if they were of a long event's short last piece, so they were lost together.

**Fix.** After two requests to a silent source, every second one goes to the parent. If that is the silent one, it goes to a neighbour that was heard lately.
The last few events of a catch-up are treated alike after four requests. Whether two copies would share a frame is judged by the pieces that are sent.

**Review.** Both of `LostSourceTest`'s cases fail without the fix. 150 fresh seeds of the fuzzer, with floors, walkers and pockets, pass.
