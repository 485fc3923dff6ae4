# ap11. In an organiser's new browser a taken report showed as open

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `report.test.ts`: a report is not called open if an organiser's answer cannot be read
- **Cost:** none

**How it showed.** A new browser can read nothing earlier, and so listed every report as open. Colleagues were offered "Share again" only for those that were taken.

**Cause.** The status is a sealed message, and having read none passed for there being none.

**Fix.** A report in which an organiser has written what this device cannot read is listed under "With a colleague", with her name. Whoever can read a report can share it again.
