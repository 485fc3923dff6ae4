# K28. `GuestWifiIT` failed now and then, because its access point did not start

- **Status:** fixed
- **Found by:** a run of the project's own tests
- **Test:** `GuestWifiIT`; no test forces the race
- **Cost:** none

**How it showed.** In one build, hostapd said that the driver had no commands for association, and ended. The test then waited ten minutes for a ping.

**Cause.** By reading, and not shown by an experiment: the script started hostapd in the background, and moved two radios to other namespaces while it was reading the kernel's list of radios.

**Fix.** The radios are moved first. No limit or assertion has changed.
