# The journal

Each entry is one decision: the problem, every option with its figures, what was chosen, and what failed. An entry is true of the code as it was then, and uses the names of that time. [The manual](../README.md#the-manual) describes the present, and nobody needs the journal to use or change Harbor.
Read it before you try an idea again. An option that was built and not kept is a patch beside its entry.

[The bugs](bugs/README.md) have their own index.

## The rules of a room

- [What the research means for Harbor](research.md)
- [The event format](event-format.md)
- [Bans and order](bans-and-order.md)
- [Talk leaves the chain, and `KEEP`](talk-and-keep.md)
- [How a server restores talk](restoring-talk.md)
- [What a moderator is offered to restore](restoring-by-hand.md)
- [An organiser's rights come from her join](official-joins.md)
- [Limits on one badge](limits.md)
- [Bounded cost](bounded-cost.md)
- [Time: what is shown, and what is ordered by](time.md)
- [End-to-end encryption without a server](private-talk.md)
- [Erasure](erasure.md)
- [Which clock dates an event](dating-by-the-venue-time.md)
- [Only a ban hides talk that is dated before it](talk-by-its-date.md)

## Spreading talk

- [Electing relays on a real floor](relay-election.md)
- [Repairing losses on a broadcast link](repair.md)
- [Moving a backlog](parcels.md)
- [Broadcasting a rush once](broadcasting-a-rush.md)
- [One shared tree](shared-tree.md)
- [One queue for each radio](one-queue.md), with [`one-queue-no-shortcuts.patch`](one-queue-no-shortcuts.patch)
- [Small frames, and a wire that can grow](small-frames.md)
- [Why a rush collapsed](why-a-rush-collapsed.md), with [`backfill-yields.patch`](backfill-yields.patch)
- [Windows in place of a rate, and talk before a crowd's joins](windows-for-connections.md)
- [No rate for Bluetooth](no-rate-for-bluetooth.md)
- [A coded roster](a-coded-roster.md), with [`a-coded-roster-first-message.patch`](a-coded-roster-first-message.patch)
- [An offered event passed a relay's other children by](offers-through-a-relay.md)
- [Bidding for office](bidding-for-office.md), with [`bidding-for-office-server-waits.patch`](bidding-for-office-server-waits.patch), [`bidding-for-office-top-ups-last.patch`](bidding-for-office-top-ups-last.patch)
- [Switching sync's mechanisms off](switching-off.md), with [`switching-off-newest.patch`](switching-off-newest.patch), [`switching-off-one-tree.patch`](switching-off-one-tree.patch), [`switching-off.patch`](switching-off.patch)
- [Other rooms that filled the air](other-rooms-that-filled-the-air.md)

## Catching up

- [One pull for single rooms](the-pull.md), with [`the-pull-stalls.patch`](the-pull-stalls.patch)
- [One reconciler](one-reconciler.md)
- [A room opens at its newest talk](windows.md)
- [Proving a window whole](proving-a-window.md)
- [A page through strangers, and a liar among them](pages-through-strangers.md)
- [Holding back the pull](holding-back-the-pull.md)
- [Stopping the flood](stopping-the-flood.md), with [`stopping-the-flood-pace.patch`](stopping-the-flood-pace.patch), [`stopping-the-flood-tree.patch`](stopping-the-flood-tree.patch), [`stopping-the-flood.patch`](stopping-the-flood.patch)
- [Nothing on a phone grows with the venue](a-flat-phone.md)
- [When a ban waits for catch-up](ban-wait.md)
- [Knowing that a node is behind the home server](behind-the-home-server.md)
- [The Summit's stragglers](summit-stragglers.md)
- [The tail of `rejoin`](rejoin-tail.md), with [`rejoin-tail.patch`](rejoin-tail.patch)
- [Joins that never arrived](lost-orphans.md)
- [A misled phone waited for a silent gateway before it asked again](a-misled-phone-asks-again.md)
- [A joiner's first sweep waited 90 s for an enrolment that it had given up](a-sweep-that-waited-for-orphans.md)
- [A route from a gateway with no line](a-route-to-a-server.md)
- [One trunk, checked by signed beats](one-trunk.md)
- [History in one hop](history-in-one-hop.md), with [`history-in-one-hop-diverted-orders.patch`](history-in-one-hop-diverted-orders.patch)
- [Citing the other side of a split](citing-late-branches.md)
- [The doors open](the-doors-open.md)
- [Windows that stayed open, and keepers that were none](windows-that-stayed-open.md)
- [What the pull needs](what-the-pull-needs.md)
- [A window widens over a link that it lacks](a-link-into-a-wider-window.md)

## Carrying for others

- [Bounded carrying](bounded-carrying.md)
- [Ferries](ferries.md), with [`ferries.patch`](ferries.patch)
- [The home server's receipts](home-receipts.md)
- [A receipt begins a duty to carry](duty-to-carry.md)
- [History yields to talk on Bluetooth connections](history-yields-to-talk.md)

## Links

- [Links and roles](links.md)
- [Whom a phone connects to over Bluetooth](bluetooth-neighbours.md), with [`bluetooth-neighbours-far-replacements.patch`](bluetooth-neighbours-far-replacements.patch)
- [Bluetooth on Linux, and a test for it without a radio](bluez.md)
- [Sealed frames](sealed-frames.md)
- [Forty gateways without the internet](many-gateways.md)
- [One line for the whole venue, and talk before any backlog](one-line.md)
- [A line that drops large packets](small-packets.md)
- [Two stars that only a false peer joins](two-stars.md)
- [Why the line was slower on real processes than in the simulator](the-line-on-real-processes.md)

## The store

- [The store](store.md)
- [Tables as logs, and indexes in memory](indexes-in-memory.md)
- [Starting with three days on the disk](starting.md)
- [Migrating a store](migrations.md)
- [Backup and restore](backup.md)
- [PostgreSQL's settings: translate or refuse](postgres-settings.md)
- [One store in a data folder](one-store-in-a-folder.md)
- [An enrolment moved two million entries](tiered-held-set.md)

## Servers

- [Pushing syncs to the app](push.md)
- [Answering stock clients off the node's thread](plain-syncs.md)
- [Thousands of browsers on one host](many-guests.md)
- [3,000 clients at 100 events a second](client-load.md)
- [Several active home servers](several-homes.md)
- [PostgreSQL, and a standby home server](standby.md)
- [Watching a venue](monitoring.md)
- [How one page learns of every hall](venue-on-one-page.md)
- [Gateways and home servers read each other's logs](servers-compare-logs.md)
- [Unloading the rooms that nobody has opened](unloading-rooms.md)
- [Only a server that has had no break makes a loss good](who-can-make-a-loss-good.md)
- [A server is whole when it has no debts](debts.md), which supersedes the entry above
- [A compact stream that all readers share](compact-stream.md)
- [Gathering writes, and the JVM's own share](gathering-writes.md), with [`gathering-writes-shorter-hold.patch`](gathering-writes-shorter-hold.patch)
- [Bulk work yields before talk is refused](bulk-before-talk.md)
- [Checking signatures ahead of the node's thread](checking-ahead.md)
- [Cheaper passes over the store](store-passes.md)
- [A gateway of one core in a full venue](one-core.md), with [`one-core-event-cost.patch`](one-core-event-cost.patch)

## Clients

- [The client API](client-api.md)
- [Do what Matrix says, or refuse](conformance.md)
- [Stock clients: late messages, and messages that have not left](stock-clients.md)
- [Hosted devices](hosted-devices.md)
- [A browser as a device](browser-devices.md)
- [Search](search.md)
- [Pictures and files](files.md)
- [Web Push](web-push.md)
- [A guest's keys and her tokens are kept together](keys-and-tokens-together.md)
- [A person's own state follows her](own-state.md)
- [Why a person's own state is not sealed from the servers](sealing-own-state.md)
- [A brake on spam](spam-brake.md)

## The web app

- [The app round the conversation](app-shell.md)
- [The app's timeline](app-timeline.md)
- [The app's outbox](app-outbox.md)
- [What a page says after it has lost its host](browser-after-a-lost-host.md)
- [Making the app say only what is so](app-says-what-is-so.md)
- [What staff can do in the app](staff-powers.md)
- [The rarer screens are fetched later](later-screens.md)
- [Screens that said what was no longer so](screens-that-lagged.md)
- [An urgent announcement is one register](urgent-register.md)
- [One place decides whose words and names are shown](whose-words-are-shown.md)
- [Languages](languages.md)
- [A reload fetches nothing that the browser has](a-reload-fetches-nothing.md)
- [How far an urgent announcement has come](urgent-count.md)
- [A talk's questions, polls and screen](the-stage.md)
- [A talk has a page](talk-pages.md)

## Android

- [The Android shell](android-shell.md)
- [The store and the key on Android](android-store.md)
- [Bluetooth on Android, without a radio to try it on](android-radio.md)
- [Letting a phone sleep](android-sleep.md)
- [Building the APK, and knowing that it fits API 26](apk.md)

## For organisers

- [Making a venue from two files](badges.md)
- [Real exports, 30,000 badges and 1,500 rooms](venue-make-at-scale.md)
- [The venue's folder must not undo what was done in the app](venue-folder-and-the-app.md)
- [Where the programme is kept](programme.md)
- [The desk](desk.md)
- [Reports](reports.md)
- [A demo that makes its point in a minute](demo.md)
- [One package, and a network that does not fail in silence](installing-and-the-venues-network.md)
- [A poster admits people](poster.md)

## The lab and the tests

- [The lab's processes mode](lab.md)
- [The simulator](simulator.md)
- [The simulator on all cores](parallel-simulator.md)
- [A quicker simulator: halls side by side](simulator-halls.md)
- [Floors](floors.md)
- [Running the link code in the lab](link-code-in-the-lab.md)
- [The lab learns the congress](congress-scenarios.md)
- [Checking rooms](checking-rooms.md)
- [Fuzzing whole venues](fuzzing.md)
- [Fuzzing a venue with a past](fuzzing-the-third-day.md)
- [Fuzzing quiet halls of strangers](fuzzing-strangers.md)
- [Browser tests](browser-tests.md)
- [Holding backfill back for latecomers](holding-backfill-back.md)
- [One holder, many badges](one-holder-many-badges.md)
- [One audit on real processes](one-audit.md)
- [The whole suite, side by side](test-suite.md)
- [The whole suite in twenty minutes](the-suite-in-twenty-minutes.md)
- [The suite on eight cores](the-suite-on-eight-cores.md)
- [An honest lab](an-honest-lab.md)
- [Judging the waits of real processes](pooled-waits.md)
- [Nine deliveries that seemed to be overtaken](overtaken-after-a-move.md)

## Attacks and reviews

- [Attacks on the air](attacks.md)
- [Attacking KEEP, links and official joins](attacking-keep.md)
- [Testing version 3 of the rules](testing-the-rules.md)
- [Memory held for hostile frames](memory-held-for-hostile-frames.md)
- [A review of the app and its hosts](app-review.md)
- [A review of the tests that changed with the new rules](review-of-changed-tests.md)
- [What the new forms showed in sync](new-draws.md)
- [The manual, and a walk through it](the-manual.md)
- [From a ticket export to a second gateway in a dozen commands](the-short-way.md)
- [Why `node/` has these packages, and notes a type](node-layout.md)
- [The audit's earlier runs](earlier-audits.md)
- [The record's verdicts at `7b257e14`](verdicts-at-7b257e14.md)
- [Leads from the outside tests](leads-from-the-outside-tests.md)

## Measurements

- [The baseline](baseline.md)
- [What real processes cost](processes.md)
- [Real machines](real-machines.md)
- [The Summit on real machines](summit-machines.md)
- [The sweeps](sweeps.md)
- [The promises that had grown weaker](weaker-promises.md)
- [What the fixes cost in all](cost-of-the-fixes.md)
- [The scenarios after the fixes](scenarios-after-the-fixes.md)
- [The scenarios on new seeds](scenarios-on-new-seeds.md)
- [`congress` after the fixes](congress-after-the-fixes.md)
- [A venue of 30,000 on rented machines](congress-machines.md)
- [The congress, and what a phone starts with](congress.md)
- [Where the time goes](where-the-time-goes.md)
- [Where it goes now: the whole venue on one machine](venue-on-one-machine.md)
- [The whole venue on gateways of one core](venue-on-one-core.md)
- [The load test's crowd does what pages do](an-honest-crowd.md)
- [Phones that ended without members](long-backfill.md)
- [Serving a room's past, and its members first](serving-the-past.md)
- [The plots of the sweeps](sweep-plots.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)

## Earlier designs of sync

- [The first design on every scenario](first-design.md)
- [Who relays](relay.md)
- [Chatter, the long split and the keynote](scale.md)
- [Many cells that overlap](summit.md)
- [The Summits with the first design of sync](summit-first-design.md)
- [Finding a difference](reconciliation.md)
- [Finding out what is missing, and catching up](catch-up.md)
- [A new phone after three days](newcomer.md)
- [When air is short](overload.md)
- [Members first, where a copy for everyone does not fit](members-first.md)
- [Pacing connections that share a channel](connection-pacing.md)
- [A backlog on a thin channel, with pockets](thin-channel-with-pockets.md)

## Classes that were renamed

Older entries use the earlier names.

| Package | Was, and is |
| --- | --- |
| `sync` | Bearings, `GatewayRoute`; BroadcastStation, `BroadcastHandler`; UnicastStation, `UnicastHandler`; Station, `LaneHandler`; Census, `NeighbourCounter`; Gatherer, `EventReceiver`; Intake, `ArrivalQueue`; Outlook, `Reachability`; Reception, `FrameDispatcher` |
| `sync.coding` | Assembler, `Reassembler`; Beads, `PieceVerifier`; Recorder, `WindowEncoder`; Transcript, `WindowDecoder`; Tape, `CodingWindow`; Names, `NameIndex`; Cells, `CellSet` |
| `sync.custody` | Claimant, `ReceiptRequester`; Porter, `CargoForwarder`; Recall, `OwnEventQuery`; Reminder, `OwnEventResponder`; Seals, `PairwiseMac` |
| `sync.fetch` | Deputies, `CatchUpDelegation`; Following, `RepairSession`; Listener, `RepairReceiver`; Need, `MissingEvent`; Order, `RequestedEvent`; Server, `FetchServer` |
| `sync.frame` | Scramble, `SplitMix`; Finding, `SearchHit`; Fields, `FieldCodec`; Traffic, `TrafficClass` |
| `sync.held` | Ages, `EventAges`; Local, `SyncContext`; Proofs, `OverdraftProofs`; Rates, `AuthorRates`; Spurned, `RefusedIds` |
| `sync.lane` | Budgets, `AnswerBudgets`; Distance, `MinRoundTrip`; Doubt, `FalseIdBackoff`; History, `SliceHistory`; Ledger, `HintLog`; Outbox, `ItemQueue`; Overrun, `OverrunDetector`; Rota, `SlotScheduler`; Standing, `PeerSyncState`; Congestion, `CongestionEstimator`; Crowd, `NeighbourTable` |
| `sync.mesh` | Airing, `AirPlanner`; Ascent, `UpstreamLog`; Feed, `TreeForwarder`; Partner, `MeshPeer`; Tie, `TreePeer`; Usefulness, `NoveltyRate` |
| `sync.parcel` | Courier, `FecSender`; Parcel, `FecBlock`; Unpacker, `FecReceiver`; Wrapping, `FecPayload` |
| `sync.pull` | Canvass, `ForwardedQuery`; Errand, `SingleQueryRound`; Fetch, `FetchJob`; Host, `PullContext`; Scout, `SourceDiscovery`; Supply, `RequestPipeline`; Window, `RequestWindow`; Lookup, `QueryEvaluator`; Queries, `PendingQueries`; Introductions, `MemberSync` |
| `sync.reconcile` | Appetites, `ReconciliationPolicy`; Shortfall, `KnownGaps`; Stalemates, `DifferenceBackoff`; Stocktake, `InitialSyncCheck`; Turn, `SweepSuppression` |
| `sync.relay` | Cell, `BroadcastRelay`; Border, `BorderRelay`; Speaker, `HubRecord`; Term, `HubTerm`; Unserved, `UncoveredNeighbours`; Unspoken, `UnacknowledgedEvents`; Overflow, `OverflowPolicy`; Forwarding, `ForwardingPolicy` |
| `sync.time` | Fading, `DecayingCounter`; Latest, `BoundedMap`; Spell, `CatchUpPeriod` |
| `room.graph` | Recent, `LruCache` |
| `room.state` | Flips, `VerdictDiff` |
| `room` | Folding, `TextFolding`; Bodies, `BodyBuilder`; Chains, `ChainTips` |
| `room.seal` | Grants, `KeyGrants` |
| `node`, and its packages | Chore, `UnsignedWrite`; Duty, `BackgroundWriter`; Contact, `ContactTracker`; Filling, `GapFill`; Founding, `RoomCreation`; Leftovers, `UnfilledGaps`; Underway, `UndeliveredCounts`; Ending, `StoreWiper`; Archive, `StoredHistory` |
| `node.link` | Muzzle, `LeaseFence` |
| `node.link.bluetooth` | Latest, `PhoneTable`; Matchmaker, `PeerSelector`; Unframer, `Deframer` |
| `node.link.internet` | Crowd, `ConnectionTable`; Lobby, `HandshakeQueue`; Lookup, `DnsLookup`; Silence, `IdleTimeout`; Turnstile, `HandshakeLimiter` |
| `node.link.lan` | Earshot, `MulticastReachability`; Seeker, `AddressSelector`; Search, `SubnetScan`; Shortlist, `GatewaySelector` |
| `node.monitor` | Trail, `TimeSeries`; Roster, `ServerRoster` |
| `node.postgres` | Term, `PostgresStoreLease` |
| `node.store` | Tenure, `StoreLease`; Witness, `CommitMarker`; WitnessedDatabase, `CommitMarkingDatabase` |
| `matrix.feed`, and its `stock` | Bookmark, `SyncCursor`; Edition, `EncodedCommit`; Readings, `TimelineReloads`; Restatements, `StateResender`; Waiters, `LongPolls`; Audience, `SubscriberIndex` |
| `matrix.http` | Outflow, `ResponseStream`; Backlog, `BufferBudget` |
| `matrix.session` | Reception, `BadgeSignIn`; Attendance, `ActiveUsers` |
