# N53. A fast phone that has signed anything does not ask other phones for the time

- **Status:** open
- **Test:** expected to fail: `RoamingOrderTest.aFastPhoneThatHasOnlyTakenANameStillAsksTheTimeOfOtherPhones`
- **Cost:** none
- **Known issue:** A phone with a fast clock that has signed once while alone can put further rooms ahead, until it hears a gateway or reboots. During a split, two messages that one person sends from different sides can then be reversed. Set the phone's clock right.

**How it showed.** A phone that was an hour fast took a name while alone. It then spent a minute with a phone that knew the time, and joined a room. That room was an hour ahead at the gateway to which the join was carried, and a guest's messages there and at the home server were reversed.

**Cause.** To save air, a phone that has signed any event asks only near a gateway, after a reboot or after a jump. But it has set the clocks only of the rooms that it has signed in.

**Fix.** None yet. Letting every phone ask that started empty or has run before passes the test. But seed 5 of `CatchUpTest.catchUpDoesNotHoldUpLiveTalkWhicheverFramesAreLost` then failed, and the cause was not traced. Left to try: trace that, and measure *keynote*; or have a confirmed node tell the time, unasked, to a neighbour whose event is from the future.
