# P33. A message that a browser has carried to another host is called unsent there

- **Status:** open
- **Test:** `CustodyTest.aMessageThatABrowserHasCarriedIsNotSaidToBeOnlyOnItsNewHost` (expected to fail)
- **Cost:** none measured
- **Known issue:** if someone's browser brings one of your messages to a host that lacks it, and you are signed in there too, it is marked "only on this device" until that host has company, although it left long ago. Nothing is lost. Do not send it again.

**How it showed.** In the audit, with seed 74004. Eight messages of a guest had reached the home server. Browsers then uploaded what their events need to a gateway on an old disk, which told the same guest for some seconds that those eight had not left.

**Cause.** `Replica.adopt` gives a carried event a delivery state, so that the host seeks a second copy. `RoomView` shows that state to the event's sender, though it is promised only for events made on that node.

**Fix.** None yet.
