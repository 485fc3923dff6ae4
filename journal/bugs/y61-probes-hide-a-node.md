# Y61. A stranger who probed a node once a second hid it from every search

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `NeighbourhoodTest.aStrangerWhoProbesEverySecondDoesNotHidePhonesFromEachOther`
- **Cost:** none measured

**How it showed.** On Wi-Fi with no multicast and no broadcast, two phones whose gateway was down did not find each other in 15 minutes, while a stranger sent each a probe every second.

**Cause.** A node answers one probe a second, so that a broadcast with a forged source draws little. It answered the first that came, and the stranger's was always the first.

**Fix.** Probes that come too soon draw lots for the next answer (`ProbeAnswers`). There is still one answer a second. A stranger who sends *n* probes a second makes a search about *n* times as long, and no longer endless.

**Review.** The test fails without the fix. No other attack was tried.
