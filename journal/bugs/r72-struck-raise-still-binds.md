# R72. A raised right that had been struck still had honest users refused

- **Status:** fixed
- **Found by:** the project's own tests, run by a developer
- **Test:** `ConcurrentLevelsTest.aRaiseThatIsStruckDoesNotBindWhoeverWasPromotedOnTopOfIt`
- **Cost:** a change of protocol

**How it showed.** In the random histories of honest users, with the seed 184723303525278139. An admin raised a right, the creator made another change on top of that, and a ban from across a split struck the raise. A user whom the levels in force allowed to act was then refused.

**Cause.** The creator's change still listed the raised right. An event that cites it can name earlier levels for the lower one, but only a `SET_POWER` counted there, and here only the room's creation had it.

**Fix.** The creation's levels can be named too, under the same conditions. The seed passes.
