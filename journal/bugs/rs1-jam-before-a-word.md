# rs1. 500 phones that do not know each other jam the channel before anyone speaks

- **Status:** open
- **Found by:** an outside diagnosis of rushes, in the simulator
- **Test:** expected to fail: `AcceptanceTest.aKeynoteOfStrangersKeepsItsLimits`, `AcceptanceTest.soDoesOneOnANarrowChannel`, `AcceptanceTest.aKeynoteOfStrangersInAWideHallKeepsItsLimits`
- **Cost:** none so far
- **Known issue:** Hundreds of phones that have never met, and start together on one Bluetooth channel, can jam it for minutes. A rush of posts is then late, and some are refused. Latecomers to a hall with only Bluetooth can wait minutes for the newest talk.

**Cause.** Each phone acts as if it alone lacked something. It sweeps other leaves, asks for each enrolment (rs2), asks for the room's page and listing, and takes office for any phone that has just started.

**A fix exists as [a patch](rs1-crowd-of-strangers.patch),** with its tests and a record of every trial. With it the three keynotes and `small-rooms` hold on the build's seed, and the first two also with 6,000 old messages. It mends only a part of the latecomers' wait (KB20).
It is not applied, since it changes every crowded run, and has not been through a whole build.
