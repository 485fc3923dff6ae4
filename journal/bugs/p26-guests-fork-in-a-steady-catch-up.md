# P26. A host with an old store forked its guests' chains while their events were still coming back

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `HostedTest.itLastsLongerWhileWhatAnOldStoreLacksKeepsComingBack`, `butNotBeyondTheBound`
- **Cost:** after an old store, a guest's first message in a room can be refused for 150 s instead of 60

**How it showed.** In the audit, on seed 72003. A gateway got an old disk, and fetched 976 events over Bluetooth in about 115 s. After 60 s it signed for two guests, and both chains forked. For a while nodes showed the new messages without some earlier ones of the same device. The final order was right.

**Cause.** [The bound on refusals](k6-refusals-without-end.md) gave guests a minute, however well the catch-up went.

**Fix.** A node [can now tell an old store](k9-fuzzer-extras.md) from a restart. While such a store gets back at least an event a second, guests whose chains could fork wait for up to the 150 s that the node's own user has. After a plain restart they still wait for a minute at most. `BoundedWaitTest` holds them to that minute under all its faults, except while a store that lacks what it once held is gaining 14 events in 14 s.

A catch-up that takes longer [still ends in a fork](k26-chain-comes-back-too-late.md). A chain can take longer to come back than any bound, so a node must either fork or refuse without one. The fork loses nothing and changes no order. The audit does not replay a seed, so that run was not repeated.
