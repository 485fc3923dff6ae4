# N52. A phone with a slow clock stayed slow beside a gateway that knew the time

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RoamingOrderTest.aSlowPhoneBesideAGatewayFollowsWhatItsOwnerSaidElsewhere`
- **Cost:** about 40 bytes for each user that such a phone polls; any node now answers a phone's poll

**How it showed.** A person spoke at the home server, and then on her phone, which was an hour slow, in a hall that was cut off. The second message was ordered first, although the hall's gateway had told the phone the time.

**Cause.** That answer is not sealed, so it may not put a phone ahead of its wall clock, and a phone asked in no other way.

**Fix.** A phone that is told a later time [polls its neighbours](p4-order-across-hosts.md) as a gateway does. A confirmed gateway's sealed answer decides, and so do those of two users who agree.

**Review.** Its test fails without the fix. The code was read for what the poll gives an attacker. A stranger can start it but cannot answer it, and two badges that agree can move an unconfirmed phone, as they can a gateway. No new run was made.
