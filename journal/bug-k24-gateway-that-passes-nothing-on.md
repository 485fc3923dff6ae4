# K24. Phones on guest Wi-Fi do not route around a gateway that sends frames and passes nothing on

- **Status:** open
- **Test:** expected to fail: `FailingNeighbourTest.phonesOnGuestWifiTalkPastAGatewayThatSendsFramesAndNoEvents`
- **Cost:** none
- **Known issue:** On Wi-Fi without multicast, phones talk only through their gateways. If all of those are hostile, or a stranger has taken their addresses, and they keep answering but pass no messages on, phones that have no Bluetooth path get no talk for as long as that lasts. The messages stay on their senders' phones. Switch that machine off, or switch Bluetooth on.

**How it showed.** Six phones on unicast Wi-Fi had one gateway, which from 60 s on sent a false pong each second and nothing else. The phones could have reached one another, and did not.

**Cause.** While a configured address is a working peer, a phone seeks nobody else. [A peer counts as working](bug-p5-y7-full-neighbour-is-relied-on.md) if it sends any item of sync, and does not say that it cannot store.

**Fix.** None was tried. A sender could give up a peer that gives no receipt, but a badge can give one and drop the event, and a phone that only reads cannot tell a censor from a silent room. So each phone would have to keep, or now and then try, a peer beside its gateways. That changes the traffic of every star, which must be measured first.
