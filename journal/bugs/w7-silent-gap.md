# W7. One failed request left a silent gap in the open room

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UrgentIT.aGapInTheHistoryIsToldOfAndFilledAndKeepsNoDeletedBannerUp`
- **Cost:** none measured

**How it showed.** The timeline went from message 100 to 171, with no warning.

**Cause.** A failed page was asked for again only when the connection came back, and the sync had never failed.

**Fix.** The conversation, the list by votes and a fetched message all try until they succeed, and the conversation says that messages are missing meanwhile. The reproduction passed when it was run again.
