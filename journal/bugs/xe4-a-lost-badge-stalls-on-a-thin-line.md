# xe4. A lost badge's earlier talk stops coming home on a very thin line

- **Status:** open
- **Found by:** an outside test of the fix of [KC10](kc10-lost-phone-is-refused.md)
- **Test:** none yet
- **Cost:** none yet

**How it showed.** A phone wrote about 160 kB offline, was revoked as lost, and went online at 2,000 bytes a second. In both runs the home server stopped at the same 21 of 43 messages. All arrived on that line without the revocation, and at 12,500 bytes a second with it.

**Cause,** by reading. `LostBadgeUpload` takes a part for sent when it is queued, and nothing acknowledges it. A stream that ends early loses the rest of that part. Each round begins at the start again, and the server hangs up after 10 s of events that it already has.

**Fix to try.** Send much smaller parts, have the server count any bytes as progress, or acknowledge the parts.
