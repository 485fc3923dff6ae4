# Y73. In a crowd under ten, a phone that missed the end of the talk did not ask for it

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `RestingStreamTest`, `HallsTest.soItIsOnOtherSeeds`
- **Cost:** none measured

**How it showed.** Thirty seconds after the talk, one phone's view still lacked the last two messages.

**Cause.** It had lost the few frames that carried those events and their names. The hub's next beacons showed that its stream had come to rest further on. But a small crowd asks for events by name and never for mixes, so the phone waited for a digest to cover them, and then guessed a wrong name from it.

**Fix.** When the hub's stream rests and has a part without names, such a phone asks for mixes as a larger crowd does.

**Review.** After later changes, seed 17 passed without the fix. `RestingStreamTest` depends on no seed, and fails without it.
