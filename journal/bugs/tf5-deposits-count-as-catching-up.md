# tf5. A new phone said "catching up" for as long as it took a server's deposits

- **Status:** fixed
- **Found by:** an outside test of the fix for co5, on a line of 100 kbit/s
- **Test:** `PartialPhoneTest.aPhoneIsNotCatchingUpWhileItTakesALoneServersDeposits`
- **Cost:** none

**How it showed.** A lone home server deposited 10,500 messages of another room with the first phone that came. The phone said that it was catching up in 17 of 18 looks over 90 s, though its own rooms were whole after 2 s.

**Cause.** A trace of each term of the status showed only one: any old event from the home server counted as proof that the phone was behind it (`HomeLag.fedBy`).

**Fix.** On a partial phone, only an event that it has pulled, or of a room that it wants, counts so.
