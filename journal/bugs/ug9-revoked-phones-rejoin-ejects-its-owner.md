# ug9. A repeated join on one device made talk on the others depend on it

- **Status:** partly fixed
- **Found by:** an outside test of the fixes
- **Test:** `MembershipTest.andOneAtAServerThatIsOnlineIfTheSameDeviceHadJoined`
- **Cost:** a node that is online does not repeat another device's join
- **Known issue:** revoking one device with `--keep-nothing` withdraws its owner's later talk on other devices, in rooms that it had joined last.

**How it showed.** An online phone repeated its owner's joins, and she talked on at a server. The phone alone was revoked with `--keep-nothing`, and that talk went too.

**Cause.** Talk rests on its author's last join, and [M101](m101-repeated-join-is-not-signed.md)'s fix had the phone sign one.

**Fix.** An online node signs a repeated join only for the device that made the last. One that is cut off or behind still signs for any, since it may have missed a leave.
