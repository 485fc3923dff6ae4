# uf2. A phone whose line failed in a catch-up stayed "catching up", though a gateway had given it all

- **Status:** fixed
- **Found by:** an outside test of sync, on real processes
- **Test:** `PartialPhoneTest.onlyALevelGatewayEndsACatchUpThatTheLineBrokeOff`
- **Cost:** such a phone now believes a gateway for rooms that the home server had not yet counted, as a phone that was never online does

**How it showed.** A partial phone lost its line after 60 of 401 messages. A gateway gave it the rest in 3 s. It went on saying that it was catching up, and refused its user's ban, which the code would have done for a quarter of an hour.

**Cause.** Only sweeps on an open stream could end a partial phone's lag behind the home server.

**Fix.** It also ends once each of the phone's topics has been settled with a server in reach, after the home server last spoke, and holds as many events as the home server counted. Without that count, a gateway that is itself behind would end it.

**It took two changes.** With this one alone the story passed, but the outside test still failed in its one run, and that was not traced. It passed in 32 s together with [the fix for pl5](pl5-matching-phones-all-lack-the-same.md), in which a server's first digest has every topic swept again.
