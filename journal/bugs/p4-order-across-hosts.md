# P4. A guest who changed hosts had two messages reversed if any clock in the first hall was fast

- **Status:** no fix exists
- **Found by:** the outside review that made the list of bugs
- **Test:** `RoamingOrderTest`, `VenueMakeTest.theClockOfTheMachineThatMakesARoomDoesNotOrderWhatIsSaidInIt`; the limits: `aFastClockThatHadNobodyToAskPutsItsHallAheadByItsError`, `aSlowGatewayLosesItsCorrectionInAPowerCutThatIsLongerThanItsError`
- **Cost:** format and protocol: an event's advance may be negative, and sync has five new items, so all nodes must be upgraded together; about 25 bytes after each start and on each new stream, 40 for each user that a gateway polls, and 40 for each room that is ahead, between hosts, every ten minutes; a host judges a room as soon as an event in it comes from the future; after a reboot, a node that nobody tells the time holds its sends for the full 9.5 s
- **Known issue:** If someone speaks on both sides of a split, with a stock client or with two devices, the two messages can be reversed where a wrong clock has had nobody to ask since it went wrong, and has signed on one side of that split. A clock that is over ten minutes slow also needs somebody to ask after a power cut that lasted longer than its error. One device that runs the app is not affected.

The bug is fixed wherever the wrong clock has had somebody to ask: the home server, a gateway, a phone that knows the time, or two phones that agree. No fix exists for the rest, and the status is that of the rest. The proof is below.

**How it showed.** A guest said "first" at a gateway that was cut off, and "second" at the home server. If the gateway's clock was fast, or that of any phone that had spoken in its hall, every node showed "second, first".

**Cause.** An event could not be ordered earlier than its sender's wall clock, and everyone who saw it had to come after it. So any fast clock put its whole side of a split ahead.

**Fix.** No host can know of a message that it has not got, so the hosts' order clocks must agree, and no one wall clock may move them.

- The advance may be negative. A message still shows its sender's wall clock, but need not be ordered by it.
- Order clocks start from a **venue time** (`VenueClock`). It runs on through a jump of the wall clock, a sleep and a restart of the process. The correction is kept beside the keys, and [in a backup](p22-restored-host-forgets-its-correction.md).
- A node takes that time from the home server (`TimeExchange`). A home server that has rebooted, or a standby, first gets it back from a gateway.
- **A gateway with no home server** polls its neighbours, whose answers are sealed (`TimePoll`). It takes the time on which two users agree. Two gateways with nobody else to ask settle on the earlier of theirs.
- A phone asks a neighbour whose time is confirmed, or any gateway. That answer is not sealed, so it cannot put the phone ahead. If it is later, [the phone polls](n52-slow-phone-stays-slow.md).
- A node that has rebooted, and a phone near a gateway, ask every second and hold their sends until they are answered, for the usual 9.5 s at most. A gateway that only has answers against it has its guests wait for a second one, within their minute.
- **A room that is made under a fast clock** is not ahead. A creation has the time 0, a node sets the room up by its venue time, and `venue make` now does so by no clock at all.
- **An event from the future** sets a room's clock when it arrives, so hosts that got it at different times differed until somebody next spoke there. Hosts now tell one another of the rooms that are ahead (`RoomTimeExchange`), and keep that through a restart even for a room that nobody has opened.

The reproduction passed. When every phone asked for itself, *keynote* used 3.9 times its message bytes. So a question that is overheard counts for all.

**Where no fix can exist.** A stock client carries nothing from one host to the next, and a node that is cut off signs the same bytes whatever is said elsewhere. Nodes that hold the same events show one order, and two messages never swap, so the order of two events depends only on them and on what they need.

*A fast phone that had nobody to ask.* Let it sign X while alone, with its clock at 11:00. Let the home server sign the guest's "second" at 10:01.

1. In one run the phone's clock is right. At 10:02 its owner, in a browser, replied to "second", and at 11:00 wrote X. A reply follows its target, and a sender's messages keep their order, so "second" is before X.
2. In the other the clock is an hour fast, and X was written at 10:00. It reached a cut-off gateway, where the guest replied to it with "first". By the same two rules X is before "second".

X and "second" are the same bytes in both runs, so one run breaks a rule. If "first" is no reply, the same follows from the promise that an event comes after all that its author saw. A member who signs such an event on purpose is the same case.

*A host whose own clock is wrong, and that has had nobody to ask.* Take one that first starts alone, or whose clock changed during a reboot. If it reads 11:00 when it is 10:00, its disk, its clocks and all that it hears are those of a right host that was started an hour later. The same two runs apply, with "first" as X. One neighbour that disagrees does not settle it either, since either clock may be the wrong one.

*A slow clock after a long power cut.* A gateway knows that its clock is an hour slow, loses power at 10:00, and starts again with that clock at 11:00. In one run it is 12:00. In the other it is 11:00, and the clock has been set right. Its disk and its clocks are the same in both, so it is an hour wrong in one, until it has somebody to ask. It [takes the earlier time](n20-corrected-clock-pushes-rooms-ahead.md).

**Review.** Attacks on the first fix led to [N20](n20-corrected-clock-pushes-rooms-ahead.md) and [N21](n21-stranger-puts-a-phones-time-back.md), and the outside check to [P22](p22-restored-host-forgets-its-correction.md). A test now gives one node a clock that jumps at random, also during restarts and reboots, with and without a home server. At first it failed on 4 of 80 seeds, where a node that had rebooted signed before it was answered. With the hold above, 200 seeds passed, and twelve are kept. An answer that takes longer than the hold still leaves a node with nobody to ask. The proof holds, given that a confirmed event is never signed again and is shown without waiting for its time. Three wrong clocks that it does not cover still reversed messages: [N51](n51-clock-set-right-after-a-reboot.md), [N52](n52-slow-phone-stays-slow.md) and [N53](n53-fast-phone-stops-asking.md).

A second reading found the proof sound, but the system wider than it: a fast phone could have neighbours, and not be told by them. That was [N56](n56-phones-never-learn-the-time.md).

The status page warns, and `harbor_time_confirmed` is 0, while nobody has confirmed a node's time.
