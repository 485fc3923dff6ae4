# N114. A gateway that had lost its keys with its disk said that it had caught up, and a ban there withdrew the rest

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `RecoveryTest.aGatewayThatLostItsKeysTooGoesOnSayingThatItIsBehind`, `aNewGatewayIsBehindEvenIfItsCatchUpBeganBeforeAnyCount`, `aBanOnANewPhoneWaitsAQuarterOfAnHourForWhatTheHomeServerCounted`
- **Cost:** any new gateway whose internet fails amid its first catch-up may say that it is catching up until the internet returns; bans, kicks and demotions wait for up to 15 minutes there, and on a new phone that is cut off in the same way

**How it showed.** With real processes. A gateway's whole data folder was lost, and its internet failed when it had fetched 286 of 900 messages. After 115 s it said that it had caught up. A ban there withdrew 614 messages that the moderator had read.

**Cause.** The fix of [P37](p37-gateway-forgets-what-the-home-server-has.md) applied only where the keys had survived. Without them the gateway looks like a new one, but its guests return to it.

**Fix.** A new gateway keeps the home server's count too, and a cut waits until that is met, or for 15 minutes without a catch-up from the home server. A catch-up can begin before any count has come, which the first rerun showed, so its beginning stands for a count. The tester's script then kept all 900, in three runs, and in one with a restart.

A phone that is set up anew is a new device, and most new phones replace nothing. Its cuts wait in its first 15 minutes, while it has fewer events than the home server has counted. Its status is as before, and a restart ends that wait.

**Review.** A tester found that the first fix also held up bans at a gateway that had been set up offline, and lacked nothing, until it had uploaded its own backlog. A new gateway now keeps only a count that exceeds its own (`RecoveryTest.butOneThatWasSetUpOfflineDoesNotWaitForItsOwnUpload`). One that is behind, or restored, and also has much to upload still waits for that.

**Review.** A second tester found that this let a gateway that was both ahead and behind forget the count. It now keeps it if a catch-up from the home server stops for 10 s with events missing (`aGatewayThatIsAheadAndAlsoBehindWaitsWhenItsLineFails`). A third tester restarted the gateway within those 10 s, so it also keeps the count as soon as 14 events have come and more are missing. Such a gateway that is restarted before either has no sign that it is behind.

**Since then** [every node keeps what the home server has shown it to lack](../behind-the-home-server.md), from the first count, name or event. That removed the conditions above, and the case that they left.
