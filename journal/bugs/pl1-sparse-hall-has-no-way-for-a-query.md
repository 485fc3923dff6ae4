# pl1. Among a few phones, queries found no way to a server or to another member

- **Status:** fixed
- **Found by:** the fuzzer, with `--strangers`
- **Test:** `StrangersTest`
- **Cost:** where no server answers, a partial phone with up to seven peers floods a comparison of each room after a possible loss, at most once in two minutes

**How it showed.** In halls of four to ten phones, a join was refused after two minutes next to a gateway, and members lacked a message for good, a few hops from a line. That was 5 of the first 40 seeds, and 5 of 60 once phones evicted.

**Causes.**

1. A phone with any connection never asked over slow broadcasts, even if only they led to the server.
2. Phones that held the same as each other did not know that they were partial, and swept nothing.
3. Below 16 radios no tree spans the hall. A query ended at the first member, so two who were equally behind vouched for each other for ever.

**Fix.** With no other upstream, the hub on the way to a network is upstream, however slow. A loss alert makes a phone among a few sweep even if it takes itself for whole. And such a phone then sweeps through each peer, with queries that go to everyone and prefer whoever has news (`FloodedSweeps`). Every third try for a page goes that way too.
