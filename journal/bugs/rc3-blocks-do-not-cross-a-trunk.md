# rc3. A block does not cross the phone that keeps a venue one conversation

- **Status:** open
- **Found by:** an outside test of recorded runs under faults
- **Test:** none
- **Cost:** none

**How it showed.** The line was down, and a phone with mobile data joined a gateway to the home server. Talk crossed, and a block reached her device on the other side only when the line was back.

**Cause.** Only neighbours are partners for own state, and a trunk carries only events.

**What is left to try.** Choices are now a part by themselves, and small. Each hop of a trunk could pass their sealed segments on as it does beats, counted against the phone's mobile data. That was not tried.
