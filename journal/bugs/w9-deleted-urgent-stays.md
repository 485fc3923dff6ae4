# W9. A deleted urgent announcement stayed on the screen

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UrgentIT.aGapInTheHistoryIsToldOfAndFilledAndKeepsNoDeletedBannerUp`
- **Cost:** one request for each banner, pin and quote on show after a limited sync

**How it showed.** The deletion lay in the gap of a limited sync, and the banner stayed.

**Cause.** `useMessage` trusted a loaded copy from before the gap.

**Fix.** It trusts a copy only where the timeline is known to be true, and asks again after each limited sync. The reproduction passed when it was run again.
