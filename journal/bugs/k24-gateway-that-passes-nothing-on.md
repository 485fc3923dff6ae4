# K24. Phones on guest Wi-Fi do not route around a gateway that sends frames and passes nothing on

- **Status:** partly fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `FailingNeighbourTest.phonesOnGuestWifiTalkPastAGatewayThatSendsFramesAndNoEvents`, `BadgeCheckTest`, `NeighbourhoodTest.aGatewayThatHasFailedAChallengeIsNotReliedOnAfterARestartUntilItPassesOne`; expected to fail: `BadgeCheckTest.aPhoneThatOnlyReadsLooksBeyondAPeerThatPassesAndBringsNothingForAnHour`
- **Cost:** in a silent venue, a question and an answer between each phone and each of its Wi-Fi peers every three minutes; on a channel that loses six tries in a row, a true gateway is taken for false for a minute; no change of format
- **Known issue:** On Wi-Fi without multicast, phones talk only through their gateways. A hostile gateway that has a badge can keep messages from phones that only read, and from all phones if it gives receipts or passes some messages on. So can a stranger at its address who passes on a message now and then, or has a true node answer for him. Phones that have no Bluetooth path then miss talk for as long as that lasts. The messages stay on their senders' phones. Switch that machine off, or switch Bluetooth on.

**How it showed.** Six phones on unicast Wi-Fi had one gateway, which from 60 s on sent a false pong each second and nothing else. The phones could have reached one another, and did not.

**Cause.** While a configured address is a working peer, a phone seeks nobody else. [A peer counts as working](p5-y7-full-neighbour-is-relied-on.md) if it sends any item of sync, and does not say that it cannot store.

**Fix.** A stranger cannot forge a new event, a receipt or a seal. So a phone challenges a peer that has brought no event (`BadgeCheck`):

- after 30 s, if its own message has had no receipt and nothing has come from anyone;
- after three minutes in which nothing has come from anyone;
- after ten minutes in any case, unless the connection is only kept in reserve.

The challenge is the sealed question by which gateways poll the time, so earlier versions answer it. A peer that leaves six tries unanswered counts for nothing until it passes one, and the phone seeks others.
A peer also fails, whatever it answers, once the phone's own message has waited for two minutes with nothing coming. Four peers in a row that leave a starved phone before they have passed count as one failure.
For half an hour after a failure every new peer is challenged at once, and a gateway's address is not relied on before it has passed.

**What remains.** To a phone that only reads, a peer that passes the challenge and keeps talk back sends just the frames of a true gateway in a quieter venue. No check of that peer can tell the two apart, with sealed frames or without.
Only a visit to another peer could. Each visit changes routes all over a star, which has not been measured for 3,000 phones, and was not tried.
