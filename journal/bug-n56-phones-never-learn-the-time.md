# N56. A fast phone put its room ahead though it had neighbours with right clocks

- **Status:** partly fixed
- **Found by:** a developer, while checking the proof in P4
- **Test:** `RoamingOrderTest.aFastPhoneAmongSilentPhonesThatNobodyHasToldTheTimeIsPutRight`, `aFastPhoneThatHasLongAskedInVainAsksAgainWhenItMeetsSomebodyNew`
- **Cost:** about 40 bytes for each user that an unconfirmed phone polls when it is asked for the time; such a phone asks three more times for each new neighbour; each phone polls one gateway after its time is confirmed, about 40 bytes, which the lab's prepared phones do not, so its figures leave that out
- **Known issue:** if two phones share a wrong clock, and a gateway starts beside them before its internet does, it takes their time and they never ask again. In a later split, the messages of a guest who changes hosts can then be reversed. Nothing is lost. Start gateways while they are online.

**How it showed.** A phone that was an hour fast spent two minutes among twenty silent phones with right clocks, and then joined a room. Its join put that room an hour ahead at a gateway that was cut off, and a guest's messages there and at the home server were reversed. The same happened to a phone that had spent seven minutes with one friend, and then 20 s beside a gateway.

**Cause.** Only a confirmed phone answers a question about the time, so where no phone had met a gateway or heard live talk, none ever did. And a phone that had asked in vain waited for up to ten minutes before it asked again, whoever came.

**Fix.** An unconfirmed phone that is asked, and hears no gateway, [polls its neighbours](bug-p4-order-across-hosts.md). One answer that agrees with its own clock confirms it, as a live event does, and so do two that agree with each other. It then answers, and all who overhear that know the time. A phone starts its questions anew when it hears a new neighbour.

**Review.** A tester found that this fix let two phones with the same fast clock confirm each other, and a third with a right one. None then asked the gateway that they met, and a guest's messages were reversed. Now a phone that only neighbours have confirmed polls any gateway that it hears, and a confirmed gateway's sealed answer overrules them (`RoamingOrderTest.aGatewayOverrulesPhonesThatShareAFastClock`).

The new polls turned `HostedTest.butNotBeyondTheBound` red, and its expected failure with it. The catch-up there now paused, the host stopped refusing for 1.5 s, and at 152 s it had refused for 149.98 s of its 150. The test had assumed that there was no pause. Its phones now come twice as often, and it also asserts that the host still refuses at 148 s.

**What is left.** A tester found that an offline gateway which only those phones have confirmed answers as a confirmed one, so that they stop asking. No test shows this yet. Left to try: let a gateway's answer say whether the home server has confirmed it.
