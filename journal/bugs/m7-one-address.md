# M7. Behind one NAT the home server turned away a quarter of the venue, and one stranger could lock out all of it

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HttpLimitsTest.aWholeVenueFitsBehindOneAddressAndSilentConnectionsDoNotShutItOut`, `HostingTest.aStrangerAtTheSameAddressCannotUseUpAnyonesSignIns`
- **Cost:** a stranger can keep one more thread busy with signature checks

**How it showed.** Of 3,000 browsers at one address, 696 were turned away. A stranger's 4,608 silent connections got every guest a 503, and 25 calls a second
blocked all sign-ins.

**Cause.** The limits assumed 768 people for an address, idle connections made room only on loopback, and sign-ins were charged to the address.

**Fix.** One address may have three quarters of the connections, and everywhere a connection too many replaces the longest idle one: of its own address, if that
has had its share. Sign-ins are charged to the badge once it is proved, and wrong passwords to the address and the user together. Signatures are checked by a
`StrangersQueue`, off the network's thread.

The reproduction passes: none of 3,000 browsers was turned away, and a guest was served beside the stranger.

**Review.** Wrong passwords still shut one user out at a shared address: [M51](m51-guesses-lock-a-user-out.md), which is mended.
