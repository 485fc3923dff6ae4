# KB27. Gateways went back to a home server that had returned only when they next dialled

- **Status:** fixed
- **Found by:** [a run on real machines](../congress-machines.md)
- **Test:** `HomeDiallerTest.aGatewayGoesBackToItsOwnHomeServerOnceThatHasReturned`
- **Cost:** while a gateway is not at its own server, it calls each one that it prefers every 30 s. The move is one more change of stream

**How it showed.** Three home servers had 3, 25 and 12 of 40 gateways. After a restart of each in turn, the last has none.

**Cause.** The badge's order of the addresses counted only when a gateway dialled, and a sound stream was never left.

**Fix.** A gateway calls the servers that it prefers, and moves to one that has answered twice in a row (`Failback`). The first answer is not enough, since a server that has just started is still catching up, or may be about to crash again.
Only sync can tell that a server is full or revoked, and it then hangs up. So the gap doubles, up to 32 minutes, after each return that does not last five minutes.
The present server must also be [in touch with that one](vd4-gateway-goes-back-to-a-cut-off-home.md).

Phones stay where they are. They dial whenever their network changes, and calls would cost them battery.
