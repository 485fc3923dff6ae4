# tb8. Someone who was banned from the venue got a key from a writer who had seen the ban

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `PrivateTalkIT.someoneSeenBannedFromTheVenueGetsNoKeyAtAGatewayThatHasNotHeardOfIt`
- **Cost:** none

**How it showed.** The writer's page moved to a gateway that lacked the ban. It sealed without the banned device, and then signed a grant to it.

**Cause.** Grants ignored what the browser had asked to leave out, so the gateway took the device for one that was overlooked. The page also knew only the banned person's devices, so one that she enrolled beyond the split was in the audience.

**Fix.** A host offers grants only within the audience that the browser's exclusions leave, and the browser signs none to a device that it knows as revoked. An audience also names the event by which each member lost the venue. The page keeps those, and a host that lacks one leaves the whole user out.

**Considered.** Carrying the ban to the next host, as for [tb13](tb13-a-seen-member-is-left-out.md). A ban can rest on events of rooms that the writer may not read, and her messages would then wait for the heal. Leaving someone out needs no proof.
