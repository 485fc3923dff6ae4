# D6. After its Wi-Fi interface is made anew, a node never follows the network again

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `LocalNetworkIT.aNodeListensAgainAfterItsInterfaceIsMadeAnewWhileItSleeps`
- **Cost:** multicast that arrives in the instant of a change of interfaces is lost, and repaired like any loss

**How it showed.** `wlan0` was deleted and made again while the process slept. The node never joined the multicast group again, on that network or the next.

**Cause.** Leaving a group on an interface that is gone throws an `AssertionError`, which ended the timer that follows interfaces. With equal addresses, the new interface was not even noticed.

**Fix.** Interfaces are told apart by their index too. When one goes, the shared socket is opened anew, so no group is ever left. A timer survives an `AssertionError`. The reproduction passes.

**Review.** The test passes. A join that the system refuses left a node deaf in the same way: [M61](m61-refused-group-is-never-joined.md), which is mended.
