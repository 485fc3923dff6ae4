# K10. The documents admitted faults that the code did not mend

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** those of the entries below
- **Cost:** see the entries below

**How it showed.** K10 is a list of faults that the documents admitted and the code did not mend. None had a reproduction. This is what became of each.

| What was admitted | Now |
| --- | --- |
| A browser's reply to a lost message never shows, nor do its later messages | Fixed: [W3](w3-p1-lost-target-strands-messages.md) |
| The browser signs whatever a host drafts | Fixed: [W6](w6-other-host-signs-anything.md) |
| A stock client skips a message for a moment after a wipe (the audit's seed 20106) | Fixed: [M8](m8-stock-client-is-not-told-to-read-again.md). The last case of seed 9302 looks like the held-back news that M8 also mends, but was not traced |
| Hydrogen and nio miss a late message after a restart; matrix-js-sdk lacks one while a mark is held | Fixed: [H9](h9-bot-misses-a-late-message.md), [P7](p7-stock-client-lacks-a-message-while-marked.md) |
| An honest step in delay makes catch-up crawl | Fixed: [T1](t1-longer-delay-stops-wifi.md). So is a gateway that jitter stalled: [Y40](y40-jitter-stalls-a-gateways-connections.md) |
| False time stamps, beacons, stands, routes, listings and recall answers | Partly fixed: [time stamps](k10-false-time-stamps.md). Fixed: [beacons](k10-forged-beacons.md), whose account covers the rest. False counts are bounded: [X5](x5-false-counts-mute-guests.md) |
| Three addresses take all of a host's connections | Fixed: [M7](m7-one-address.md) |
| CPU is not rationed | Each frame's work is bounded, and time is shared: [X2](x2-costly-frames.md). A stranger can still keep a core busy |
| One guest delays everyone's news | The admission was out of date: syncs have taken turns by user since e1245bf (`StampedeTest.oneUsersManySyncsTakeOneTurn`). One sync's work is now bounded too: [M3](m3-push-rules-hold-the-node.md) |
| 500 keys with one tag multiply signature checks | Fixed: [M54](m54-keys-with-one-tag.md) |
| A stolen token outlasts a logout | [Fixed](k10-stolen-token-outlasts-a-logout.md) |
| A banned or revoked device still reads by radio | A missing feature, and no bug: rooms are not encrypted, so [anyone in range can read them](../../SECURITY.md#what-is-secret-and-what-is-not), with or without a badge |
| Unsent messages in a damaged store; damage after a power cut; a stuck holder's lease; half a `createRoom` | [Fixed](k10-stores-and-leases.md) |
| A standby, or a restored host that is alone, forks a guest's chain | It still does. Both branches are kept, and [K7](k7-p6-order-after-a-lost-disk.md) says when their order holds |
| 33 removals or demotions lose earlier talk | Fixed: [R21](r21-limits-of-32.md), which also says why the limits on closings and on a room's clock stay |
| Airtime is over 3× under light talk, heavy loss or bursts; six to eight hops miss 10 s; a channel of 20 kbit/s collapses | Light talk is [P10](p10-traffic-under-light-talk.md), and thin Wi-Fi [X20](x20-thin-wifi-collapses.md). Loss and bursts are [K20](k20-runs-of-losses-cost-air.md), and hops [K21](k21-long-rows-miss-ten-seconds.md) |

**Cause and fix.** Each linked entry has its own, and its own status. This one stands only for the rows that have no other.
