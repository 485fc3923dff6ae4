# X41. Two venues on one Wi-Fi whose keys begin alike kept each other catching up

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `OtherVenuesTest`
- **Cost:** a new kind of packet on the local network, which older builds ignore. Only beside such a venue: a roll call every few seconds, and a beacon from each talking node every 5 s at most. A forger of addresses can cost a node its multicast to another for about two minutes at a time

**How it showed.** Two venues of a gateway and three phones each shared an open Wi-Fi, and their keys had the same first byte, as one pair in 256 has. After 200 s all eight nodes said that they were catching up, and a gateway had sent 380 kB, against 65 kB.

**Cause.** A frame names its venue by that byte alone, and a multicast frame lacks the four-byte tag of the network's other packets. So each node took the other venue's digests for gaps, which it could never fill.

**Fix.** A node notes the addresses from which another venue's tag has come twice, and drops their multicast frames (`OtherVenues`). Every node announces itself three times as it starts, so those who are there know a newcomer at once.
While it drops frames, a node sees to it that a roll call is multicast now and then, and whoever hears one sends a beacon before its next frame. So a newcomer learns who is who. In the same story no node is catching up after 200 s, and the gateway sends 69 kB.
Frames are as before, and a venue that is alone on its network sends nothing new.

A stranger can send another tag from an honest node's address. The hearer then makes a roll call within two minutes, whatever it is told, and the beacon that answers outweighs any other tag for ten minutes.

**What is left.** A node that starts or arrives beside such a venue believes its frames until it has had two tagged packets from their sender, and can say that it is catching up for two minutes after that.
A node of an older build answers no roll call, so a forger can have its multicast dropped until it next announces itself.
