# ua3. A phone's message with a file was never marked as at the home server

- **Status:** fixed
- **Found by:** an outside check of a cluster's record under faults
- **Test:** `FileCustodyTest.aFileThatGoesHomeThroughGatewaysIsMarkedSoOnceItIsThere`
- **Cost:** two new datagrams, which earlier releases ignore: about 100 bytes for each file and hop

**How it showed.** A phone sent a file through a gateway. The home server had both, and the mark stayed at "left this device".

**Cause.** Since [W27](w27-mark-is-ahead-of-the-file.md) the mark waits for the file's, and the home server's receipt went only to the gateway.

**Fix.** A server passes that receipt back to whoever offered it the file. It keeps none, so a sender whose message is at home, and whose file is not known to be, asks again through the servers in reach.

**Not chosen.** Ending the limit once the file has left would make the mark false. A gateway's own word would let it claim what only a home server may.

**What remains.** The receipt does not travel over Bluetooth, so the mark rises only while the phone reaches a server.
