# vb4. A gateway that a phone had brought level stayed "catching up"

- **Status:** fixed
- **Found by:** an outside test of the fixes for ua4 and uf2, on real processes
- **Test:** `PartialPhoneTest.aGatewayWhoseLineBrokeOffACatchUpEndsThatThroughAnOnlinePhone`
- **Cost:** such a gateway now believes what a phone passes on as a server's word, as one that was never online does. That word is not signed

**How it showed.** A gateway's line came back for 3 s, and an online phone then gave it the rest. It held all that the home server did, and still refused bans and failed its check of readiness.

**Cause.** Only a sweep on a stream, or a guess at the hash of what the home server had counted, ended the lag. Any event of the gateway's own spoilt the guess.

**Fix.** A sweep through phones ends it too, if it began after the last doubt and brought everything. The other server must have counted as many events as the home server did, and all that the home server named must have come.
