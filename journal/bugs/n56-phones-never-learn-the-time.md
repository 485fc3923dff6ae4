# N56. A fast phone put its room ahead though it had neighbours with right clocks

- **Status:** fixed
- **Found by:** a developer, while checking the proof in P4
- **Test:** `RoamingOrderTest.aFastPhoneAmongSilentPhonesThatNobodyHasToldTheTimeIsPutRight`, `aFastPhoneThatHasLongAskedInVainAsksAgainWhenItMeetsSomebodyNew`, `phonesThatMisledAnOfflineGatewayAreOverruledOnceItHasBeenOnline`, `soAreTheyAndThatGatewayByAnotherThatHasBeenOnline`, `aPhoneAsksAnOfflineGatewayOnceAMinuteAndStopsWhenItHasBeenOnline`
- **Cost:** about 40 bytes for each user that an unconfirmed phone polls when it is asked for the time; such a phone asks three more times for each new neighbour; each phone polls one gateway after its time is confirmed, about 40 bytes, which the lab's prepared phones do not, so its figures leave that out; a node whose time is provisional repeats that poll once a minute at each gateway whose time is too; protocol: a poll's answer has a third standing, which earlier builds take for a malformed frame, so all nodes must be upgraded together

**How it showed.** A phone that was an hour fast spent two minutes among twenty silent phones with right clocks, and then joined a room. Its join put that room an hour ahead at a gateway that was cut off, and a guest's messages there and at the home server were reversed. The same happened to a phone that had spent seven minutes with one friend, and then 20 s beside a gateway.

**Cause.** Only a confirmed phone answers a question about the time, so where no phone had met a gateway or heard live talk, none ever did. And a phone that had asked in vain waited for up to ten minutes before it asked again, whoever came.

**Fix.** An unconfirmed phone that is asked, and hears no gateway, [polls its neighbours](p4-order-across-hosts.md). One answer that agrees with its own clock confirms it, as a live event does, and so do two that agree with each other. It then answers, and all who overhear that know the time. A phone starts its questions anew when it hears a new neighbour.

**Review.** A tester found that this fix let two phones with the same fast clock confirm each other, and a third with a right one. None then asked the gateway that they met, and a guest's messages were reversed. Now a phone that only neighbours have confirmed polls any gateway that it hears, and a confirmed gateway's sealed answer overrules them (`RoamingOrderTest.aGatewayOverrulesPhonesThatShareAFastClock`).

The new polls turned `HostedTest.butNotBeyondTheBound` red, and its expected failure with it. The catch-up there now paused, the host stopped refusing for 1.5 s, and at 152 s it had refused for 149.98 s of its 150. The test had assumed that there was no pause. Its phones now come twice as often, and it also asserts that the host still refuses at 148 s.

A tester then found that an offline gateway which only those phones had confirmed answered as a confirmed one, so that they stopped asking. A gateway's sealed answer now says whether its time is **provisional**, that is, borne out only by neighbours. Such an answer still sets a phone's time, but the phone asks again a minute later, until it gets one that goes back to the home server. A gateway with a provisional time asks other gateways in the same way. Until such an answer comes, the shared clock has had nobody to ask who knows better, which is the rest of [P4](p4-order-across-hosts.md).
