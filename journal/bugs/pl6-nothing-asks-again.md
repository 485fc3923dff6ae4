# pl6. An event that was given up, or whose source kept silent, was not asked for again

- **Status:** fixed
- **Found by:** the project's own tests, as two of the gates of [RG1](rg1-gates-missed-since-the-fixes-to-sync.md)
- **Test:** `UnnoticedLossTest.butOneDoesOnceThoseAreGivenUpThoughNoOtherDigestComes`, `SilentSourceTest`
- **Cost:** one more sweep of the store after a want has been given up, if a digest had counted more

**Under spliced frames** a phone heard three digests that counted one event more. It had a dozen made-up names on order, and took the difference for one of those. It gave them all up, and the hub sent no further digest in the last 50 s.
Now a digest that is put off is remembered. Once all that was then on order has come or has been given up, and something was given up, the store is swept if the count is still unmet.

**On thin, lossy connections** six neighbours named the one event that a pocketed phone lacked, for two minutes. It was on order from a source that did not give it.
An order moved to another source only after three requests, and on a connection a request is made only once. Now it also moves when its source has stalled.

**The lab's audit** had been eased by earlier fixes, and is strict again.

- `left` needs one other disk with the message and all of its needs that no server has. Only the servers' part differs from `06b0d33a`, as [deposits](dg2-receipt-copies-the-room.md) require.
- Offers are checked as at `06b0d33a`. With that check, a quarter of the halls of strangers failed: phones named events long after evicting them, and their peers asked in vain. Such names are now left out.
  One seed in 160 still named an event that was evicted while its name was queued. So only where a scenario makes phones evict, which none did before, a name has 10 s.
