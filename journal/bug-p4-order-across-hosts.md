# P4. A guest who changed hosts had two messages reversed if any clock in the first hall was fast

- **Status:** partly fixed
- **Test:** `RoamingOrderTest`; expected to fail: `aFastClockThatHadNobodyToAskDoesNotPutTheFirstHallAhead`
- **Cost:** format and protocol: an event's advance may be negative, and sync has two new items, so all nodes must be upgraded together; a question and an answer of about 25 bytes together after each start and on each new stream
- **Known issue:** If someone with a stock client speaks at two hosts that are cut off from each other, the two messages can be reversed where a fast clock that had nobody to ask has spoken at the first. The app is not affected.

**How it showed.** A guest said "first" at a gateway that was cut off, and "second" at the home server. If the gateway's clock was fast, or that of any phone that had spoken in its hall, every node showed "second, first".

**Cause.** An event could not be ordered earlier than its sender's wall clock, and everyone who saw it had to come after it. So any fast clock put its whole side of a split ahead.

**Fix.** No host can know of a message that it has not got, so the hosts' order clocks must agree, and no wall clock may move them.

- The advance may be negative. A message still shows its sender's wall clock, but need not be ordered by it.
- Order clocks start from a **venue time** (`VenueClock`). It runs on through a jump of the wall clock, and the correction is kept beside the keys.
- A node takes that time from the home server, or from a neighbour whose own is confirmed (`TimeExchange`). Radio frames are not signed, so a neighbour's word cannot move a gateway, nor put a phone ahead.
- A host now notes an event from the future even in a room that nobody has opened there, and judges it when somebody first signs in that room.

The reproduction passed. When every phone asked for itself, *keynote* used 3.9 times its message bytes. So a question that is overheard counts for all, and a phone that has signed before asks only near a gateway or after a jump.

We also considered ignoring events that are far ahead, but a reply to one would then come before it.

**Where no fix can exist.** A stock client carries nothing from one host to the next. The second host, which is cut off from the first, signs the same bytes whether or not "first" was said. So if the first host has accepted an event from beyond the second's time, "first" must follow that event, which its sender saw, and "second" cannot. It takes a member who does that on purpose, or a wrong clock that has had nobody to ask since it went wrong. The app is not exposed, since it carries its last time from host to host.

**Left to try.** One run of the outside check, on an overloaded machine, had one guest reversed in 37 cases, at a cut-off gateway with a wrong clock that had been wiped shortly before. Its record does not show the order's times. Two likely causes were mended afterwards: a room's lead is now kept beside the keys too, and a corrected clock asks the home server again every 15 s. That has not been checked with real processes. A room's creation has no advance, so a room that is made under a fast clock starts ahead, though only until each host has seen one event in it. A gateway with no home server keeps the time that it first started with.

**Review.** Two attacks worked, and both are mended: a slow host that is corrected after a restart ([N20](bug-n20-corrected-clock-pushes-rooms-ahead.md)), and a forged answer ([N21](bug-n21-stranger-puts-a-phones-time-back.md)).
