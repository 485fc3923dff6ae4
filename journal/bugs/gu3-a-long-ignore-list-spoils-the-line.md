# gu3. One long ignore list keeps everyone's own state from leaving a gateway

- **Status:** fixed
- **Found by:** an outside test of the guards and bad input
- **Test:** `AccountReplicationTest.aChangeThatIsTooLargeToSendHoldsUpNobodyElses`, `BatchCodecTest.oneThatFollowsABatchWhichWasNotReadIsRefused`
- **Cost:** four bytes for each deflated batch; an ignore list must name users

**How it showed.** After two lists of 23 and 57 kB, other people's blocks were confirmed and never reached the home server, until the gateway was restarted. No log had a word.

**Cause.** The change had 360 kB, and no sender checked the limit. The receiver counted the segment, failed to inflate the batch, and acknowledged its repeat. The two dictionaries then differed, so later batches inflated to nonsense, which was dropped in silence.

**Fix.** A change that is too large is replaced by an offer of the digest. A batch that cannot be read is logged and ends its connection, and the next begins with digests. Each deflated batch has a checksum.
