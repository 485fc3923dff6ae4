# cx12. A screen stayed at a gateway that was cut off, and never showed the alarm

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `watcher.test.ts`, "a screen leaves a gateway that has neighbours but no way home", and the property test there
- **Cost:** Each screen asks every other host once in 5 s, also while its own is well

**How it showed.** Two gateways heard each other and lost their line. An alarm was raised at a third, which the screen could reach. The screen showed nothing for 90 s.

**Cause.** It looked at other hosts only when its own heard no node at all.

**Fix.** It moves when its host has no way to the home server, as a page does. It also asks the others at all times, and takes alarms from every answer.

**What failed, and what is left.** Moving sooner is not enough. The best host for the stage is the chair's, which may lack the alarm, and a host that is well lacks an alarm raised in a hall that is cut off. So the alarms no longer depend on the choice of host.
