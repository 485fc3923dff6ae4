# N12. No home server came back if the database's clock was set back

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `LeaseTest.aLeaseDoesNotOutlastTheSettingBackOfTheDatabasesClock`
- **Cost:** setting that clock back under a running holder may now cause one needless takeover

**How it showed.** The database restarted with its clock an hour earlier. For that hour the only home server said that another held the lease.

**Cause.** `Lease.claim` waited for the lease's end, however far off that was.

**Fix.** A lease that ends more than its own length from now is over. That is safe, since the epoch and not the clock keeps out a second writer. In the reproduction the home server was back after 1 s.

**Review.** The test fails without the fix. With two real home servers, under steady posts, the lease was stretched by an hour 40 times. One of them always served again within a second, and nothing confirmed was lost.
