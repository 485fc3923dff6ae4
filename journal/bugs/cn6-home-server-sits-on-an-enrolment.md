# cn6. A home server did not pass on an enrolment or a revocation until its next digest

- **Status:** fixed
- **Found by:** an outside test of the connectors, on real processes
- **Test:** `HomeRelayTest`
- **Cost:** each enrolment is pushed on the streams that take other rooms' talk, which fetched it after a digest before

**How it showed.** A user signed in on a second device at one gateway. For up to 15 s a friend at another gateway sealed his messages without it, and it could never read them.

**Cause.** An event of no room has no root in the mesh, and nor has a peer on a stream. `Mesh.kinOf` wrote both as -1 and found them equal, so it took every stream for the place where the event had entered.
Revocations waited in the same way, as the test shows without the fix.

**Fix.** Only a root that is present is compared. No other place in the mesh compares a missing root.

A writer who really cannot have heard of a device, beyond a split, still leaves it out. That is the documented rule.
