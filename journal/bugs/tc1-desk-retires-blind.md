# tc1. A desk that reached no other server revoked a badge as soon as one phone was near

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `CutGuardTest.aPhoneNearbyDoesNotMakeADeskWithNoLineLevel`
- **Cost:** a desk that hears no other server retires and erases nobody, unless it is the venue's only one. An organiser can still ban there

**How it showed.** With its line cut and one phone on its Wi-Fi, a desk called itself caught up, and revoked a badge as stolen. 20 messages that the home server had delivered were withdrawn. `venue revoke --history` did the same.

**Cause.** Any neighbour counted as company.

**Fix.** A server is in touch only if it has heard another server within 30 s. The desk's own rule for that is gone.

**What is left.** Two gateways that hear only each other still pass, so that a venue with no internet can revoke a stolen badge. So does a venue's only home server that hears only phones, and the command then names the gateways that it does not hear.
