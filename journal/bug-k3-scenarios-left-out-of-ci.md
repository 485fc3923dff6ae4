# K3. CI left out nine of the 34 scenarios

- **Status:** partly fixed
- **Test:** expected to fail: `AcceptanceTest.crowdedFloorsKeepTheScenariosOwnLimitsToo`
- **Cost:** `AcceptanceTest` takes about three times as long
- **Known issue:** CI does not run `summit-floor`, `summit-links` or `summit-10k`. `real-phones`, `keynote-hall` and `summit-floor` catch up later than their scenarios allow. In `changeover`, single rooms get 69 to 80% of their messages in time, where the scenario asks for 80%. Nothing is lost.

**How it showed.** Most of the nine broke a promise, and nothing noticed.

**Cause.** They were left out because they failed, or were slow.

**Fix.** `packed`, `hall` and `guest-wifi` are gated in full. `changeover` is gated but for each room's own share, which is within a few points of its limit. `real-phones` and `keynote-hall` are gated but for catching up, airtime and each room's share, and are expected to fail with those. `summit-floor` took 26 minutes on a busy machine.
