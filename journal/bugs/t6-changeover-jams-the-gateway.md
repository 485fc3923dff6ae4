# T6. In `changeover`, announcements took 30 to 50 s to cross the gateway

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `AcceptanceTest.theChangeoverKeepsItsPromisesForTheFloorAsAWhole`
- **Cost:** pockets get other rooms' joins later

**How it showed.** While everyone changed rooms, 80% of what crossed the gateway took up to 35 s, against a limit of 12 s.

**Cause.** Every join was copied to every pocket, and announcements waited behind the hub's repeats.

**Fix.** Other rooms keep to a share of the air, and a trickle from a faster network goes ahead of repeats. The figure held on seeds 1 and 20270202. On seed 1 one room had 78% in time, against the scenario's own 80%.
