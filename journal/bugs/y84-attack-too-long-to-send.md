# Y84. The lab's attacker could not send a frame as long as an honest one

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `TransmitterTest`
- **Cost:** none

**How it showed.** Seed 860238 of `lab fuzz`, with every extra but `overload`, failed with "the attacks were made: a2 0 of 114".

**Cause.** The fault was the lab's. A `taint` copies the length of a real share. At an MTU of 182, an honest frame fills two fragments, with 358 bytes, and the attacker's transmitter dropped whatever had over 244.

**Fix.** It sends what an honest node could. The attack is now made, and the seed keeps every promise.
