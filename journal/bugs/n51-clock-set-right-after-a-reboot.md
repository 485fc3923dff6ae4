# N51. A clock that a reboot had set back stayed wrong for the order after it was set right

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoamingOrderTest.aClockThatARebootHasSetBackCountsOnceItIsSetRight`
- **Cost:** one more record in `keys/order` after such a reboot

**How it showed.** A gateway that was cut off rebooted with its clock 1,000 hours back, as one with no battery does, and the clock was then set right. Its guests' messages were still ordered 1,000 hours early, before what they had said at the home server.

**Cause.** The venue time runs on through any jump of the wall clock, even from a time that is known to be wrong.

**Fix.** The node notes how far a reboot has put its time back. Until others confirm that time, a jump forward by at least as much is believed.

**Review.** Its test fails without the fix. A clock that was set right in two steps got round it, which is [M73](m73-clock-set-right-in-two-steps.md).
