# K8. Without multicast, a phone that steps out while the gateway is down never finds its neighbours again

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.aPhoneThatStepsOutWhileTheGatewayIsDownFindsItsNeighboursAgain` and the three after it; `FuzzTest.whatOnceFailed` (`garbage-stalls-a-refusal`)
- **Cost:** protocol: two new packets, `PROBE` and `HERE`; while no gateway serves and no multicast is heard, a node sends about 8 bytes a second, and slowly scans the subnet that holds its gateway's address

**How it showed.** Eight phones carried on after their gateway was lost. One left for five minutes, and was still cut off 43 minutes after its return. A regression file had been edited, and the fuzzer changed, so that such venues no longer came up.

**Cause.** A node forgot every address that was not configured as soon as it fell silent, and each introduction was good for one ask. With the configured address dead, it had nobody left to ask.

**Fix.** `Search` keeps the last 24 addresses that were proved, or named by a configured peer, and probes them for as long as no configured peer works. Peers that fell silent are probed even by a node that has enough others, which joins the halves of a split. A probe also goes to the port that all nodes share, so it finds a phone that has restarted on another port. A node that has met nobody scans outwards from its own address, so nothing need be kept on disk. The reproduction passes on its four seeds. The regression file is the original again, and the fuzzer again draws cells whose nodes are told one address.

**Review.** By reading only: the tables of the search are bounded. But a node answers one probe a second, whoever asks, so a stranger who keeps probing it can hide it from those who search. And one broadcast probe with a forged source draws an answer from every node.
