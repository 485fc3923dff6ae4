# KB8. With room for 30 events, 84 of 200 fuzzed venues failed

- **Status:** partly fixed
- **Found by:** the project's own fuzzer, with patched constants
- **Test:** `FullOfCargoTest`, `PledgesTest.aReceiptForAnEnrolmentKeepsItToo`; expected to fail: `EvictingPhonesTest.everyVenueFallsQuiet`
- **Cost:** a receipt for an enrolment takes a pledge
- **Known issue:** With no server, phones that have evicted can use up to eight times the air of an idle venue, for ten minutes after the talk or more.

**How it showed.** See [bounded carrying](../bounded-carrying.md). Those failures were never traced. With `carrying_bytes` at 15,000, 39 of the first 200 seeds still failed, in six ways.

| Kind | Seeds | Cause | Now |
| --- | --- | --- | --- |
| Unequal views | 164, 188 | In 188, a hub that was a stranger to the room passed no query to its other members. 164 looks alike, but was not traced to its end | Fixed: [KB8b](kb8b-hub-knows-no-member.md) |
| A false receipt | 62 | A receipt for an enrolment took no pledge, and the enrolment was evicted before the receipt had left | Fixed |
| The air never fell quiet | 23, 95 and about ten more | A full phone refused more cargo only with no network in reach. On a Wi-Fi with no server, phones fetched and evicted the same cargo for ever | Fixed |
| The air was slow to fall quiet | 1, 35, 70, 83 and about 10 more | Phones that have evicted are partial, and with no server they flood their sweeps | Open |
| A message got no receipt | 10 | Its only neighbour's pledges were full. At this size a badge's quota is 75 bytes. All 13 such seeds among the first 500 get their receipts once pledges are free | The stated limit: see [KB35](kb35-hostile-badges-fill-a-phone.md) |
| A step had no answer | 124, 195 | A join or a kick was waiting on a partial phone, which was killed or wiped 15 s later. Nothing had been confirmed | Not traced further |

**Fix.** A phone that is cut off and has had to evict cargo takes no more, whatever its links (`CargoForwarder`). That ends with a delivery, or when it has no cargo left, since no delivery could come then.

An enrolment's pledge is written with the next commit. A power cut before that loses it, which harms no message: pledged talk keeps its own enrolment.

**The fuzzer.** `--strangers` draws eviction. `--with` has no such extra, since the seeds that are tested with all extras would change, and about one seed in eight would fail in one of the last three ways.
