# N90. On Wi-Fi that drops large packets, a long message and its sender's later ones never arrive

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `NeighbourhoodTest.largeFramesReachAPeerOverAPathThatDropsLargeDatagrams`, `lossIsNotTakenForALimitAndALimitThatHasGoneIsForgotten`
- **Cost:** protocol: two new kinds of packet, which older nodes ignore, so both ends need the fix. 40 bytes in 10 s for each peer that is sent large frames, and one padded datagram if the largest was lost. The lab does not count these, since its MTU is known. Behind a limit, a frame is lost with any of its two or three fragments

**How it showed.** A bridge silently dropped packets of over 1,300 bytes. A message of 1,200 letters had not arrived after 200 s, nor had its sender's next.

**Cause.** Frames fill datagrams of 1,400 bytes, and the link never tried smaller ones. [N15](n15-large-multicast-is-lost.md) turned from multicast to unicast, which was dropped as well.

**Fix.** Peers find out whether their large datagrams arrive (`PathMtu`), and if not, send frames in fragments (`Fragmenter`). That works down to the 576 bytes that every IPv4 network must carry. A smaller fixed size would have cost every network, and only moved the limit. The reproduction passes in 23 s without multicast, in 33 s at a limit of 600 bytes, and in 69 to 85 s with multicast, which N15 must first give up.
