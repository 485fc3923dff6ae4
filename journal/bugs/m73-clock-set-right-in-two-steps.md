# M73. A clock that was set right in two steps after a reboot stayed wrong for the order

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoamingOrderTest.soItDoesIfItIsSetRightInTwoSteps`
- **Cost:** none measured

**How it showed.** In an attack on [the fix of N51](n51-clock-set-right-after-a-reboot.md). A gateway that was cut off rebooted 1,000 hours back. Its date was set, and a minute later its time of day. Its guests' messages were still ordered 1,000 hours early.

**Cause.** Only one jump that made up for all of the lost time was believed.

**Fix.** Each jump forward is believed while any of that time is still lost. The node's time is then known to be too early, so such a jump can only bring it nearer.
