# pl5. A few phones whose stores matched stopped looking for what they all lacked

- **Status:** fixed
- **Found by:** the fuzzer's halls of strangers, on seeds 1018, 2146, 2208, 2288 and 2301
- **Test:** `StrangersTest.aSingleMessageReachesEveryMember`, on those seeds
- **Cost:** a phone that has once been partial, or has heard a loss alert among a few, sweeps each of its rooms at least every ten minutes until it restarts

**How it showed.** In about one hall in a hundred, a member several hops from the line lacked one message for over four minutes, or to the end.

**Causes.**

1. A phone is partial by contact only next to one that has missed events, and the next match with a third phone ends that. Two hops on, nobody knew. Those phones swept only on an alert, flooded nothing, and vouched for each other.
2. A phone that was between two such matches ignored signs of a loss.
3. Floods went over connections and to one hub. A gateway that had come back, and was heard only on broadcasts, was never asked.
4. A server's first digest was not known to be a server's, since that was noted only afterwards.
5. A flooded query that came back round a loop was passed on by the phone that had asked it. The copy had the same tag, and took the place of the original, so the answer went round the loop and was lost. That repeated at every flood.

**Fix.** The periodic and flooded sweeps go on once a phone has had any sign that the venue is partial. Floods also go to a server in earshot, and from a speaker to other speakers. A node does not pass on its own query.

**Tried and dropped.** Doubling the gap after every fruitless flood, to quieten [idle halls](rg1-gates-missed-since-the-fixes-to-sync.md), can hold a real message up for eight minutes. So an alert now says whether anyone has gained an event, and only the others back off.
At first every such phone flooded on every alert, and an idle floor of `ExtrasTest` carried 2,252 bytes a second, for a limit of 1,240. Now a phone whose store matches its neighbours' acts only on an alert with news, and a digest that counts as much as its own raises none.
Making every phone partial by contact with any partial one would never end, since each would keep the other so.
