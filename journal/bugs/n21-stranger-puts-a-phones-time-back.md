# N21. A false answer about the time could stay with a phone, and undo a gateway's correction

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoamingOrderTest.aPhoneThatAStrangerHasPutBehindComesRightOnceOthersTalk`, `aMemberCannotMakeAGatewayForgetTheHomeServersCorrection`, `twoPhonesThatWereToldTheSameLieDoNotConfirmEachOther`, `aStrangerCannotMoveAGatewaysTimeNorPutAPhonesAhead`, `norCanHeAnswerAGatewaysPollInTheNamesOfOthers`
- **Cost:** a node whose clock was corrected by a neighbour asks again when it hears a like clock, after 10 s at first and in the end every ten minutes

**How it showed.** In the review of [P4's fix](p4-order-across-hosts.md). A phone that had just started overheard a false answer about the time, and its events in quiet rooms were ordered an hour early until its next start. The first fix had a node ask again when others' events went by its own wall clock. But a member could then make a cut-off gateway with a fast clock forget the home server's correction, and two phones that were told the same lie confirmed each other.

**Cause.** A node knew only whether its time was confirmed, and not by what. An event's time in the order counted as evidence, although it may come from the same lie.

**Fix.**

- No neighbour or event puts in doubt a time that the home server gave, in that run or after a restart of the process.
- A gateway takes no unsealed answer at all. It [polls its neighbours](p4-order-across-hosts.md) instead.
- Only an event's wall clock is evidence. One that agrees with a corrected phone's own wall clock makes it ask again, and it asks a gateway first if it hears one.

While a stranger goes on lying he can still put a phone behind, as he can delay its messages. Its events then still follow all that it has seen.

The test of a stranger's lie to a gateway showed nothing: that lie was early, and so could not have moved it under any rule but the one for phones. It now lies in both directions, and fails if a gateway takes a neighbour's word.

**Review.** The rule that no neighbour puts a phone ahead also kept a slow phone slow: [N52](n52-slow-phone-stays-slow.md).
