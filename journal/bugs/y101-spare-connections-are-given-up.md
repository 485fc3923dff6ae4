# Y101. Pocketed phones gave up connections that they could not make again

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `FuzzTest.whatOnceFailed`, with `two-tables`
- **Cost:** a connection between two pocketed phones at the very edge of their range again takes air while nobody talks (K9)

**How it showed.** Two pairs of pocketed phones connected, and then sat 17.5 m apart, with a range of 15 m and a fringe to 20 m. After 400 s they closed most of the connections between the pairs. One phone of each then restarted, and the pairs stayed apart in 4 of 7 runs as processes.

**Cause.** It came with a fix to [K9](k9-fuzzer-extras.md), by which a phone gave up a connection to one that it had not sighted for 400 s. It kept only the connection that the mesh used, and closed the spares even where they cost next to nothing.

**Fix.** That change is undone, since its own bug was only traffic when idle. It was not narrowed to costly connections: the radio does not report how often it repeats a frame, and even a costly spare may become the only way between two groups.
Of 24 simulated runs, with the pairs 16 to 18.5 m apart, 15 left messages undelivered before, and none does now.

**What is left.** As processes, three of four runs now hold. In the fourth the lab was short of CPU, and the pairs still parted at the restart. That was not traced: the record does not show whether the two phones that stayed on had ever connected, and beyond the range no phone sights another to dial it.
