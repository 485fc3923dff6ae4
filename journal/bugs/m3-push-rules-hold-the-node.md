# M3. One sync with lawful push rules froze a host for 85 s

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `RequestCostTest.roomsThatAreCostlyToCountTakeATurnOfTheNodeEachAndAreAllCounted`
- **Cost:** a sync that counts many rooms takes several turns of the node; with over four rooms, a filtered timeline looks less far back in one sync

**How it showed.** A guest stored 110 keyword rules and synced 20 rooms of long messages. Nobody else's send was answered meanwhile.

**Cause.** The work of counting was bounded for each room, and all rooms were counted in one turn. `Glob` searched its pattern for every character of the text,
and each rule put the text in lower case again.

**Fix.** `Glob` computes its masks once, and a text is lowered once. A sync counts rooms until a turn's work is spent, and the rest in later turns, so the
counts stay exact. The events that a filter may pass over are shared out among a sync's rooms, as its bytes were.

In the reproduction another guest's send now takes 0.2 s.

**Review.** Messages that meet no rule got round the count of work: [M60](m60-counting-without-rules.md), which is mended. So did [a made-up number in a token](m52-forged-token-reads-every-room.md).
