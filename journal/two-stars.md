# Two stars that only a false peer joins

## The problem

The fuzzer's seed 1301802 ended with [unequal views](bugs/kb11-seeds-that-still-fail.md): the desk lacks 53 events after ten quiet minutes. It has five phones and no server, on Wi-Fi without multicast.

## The cause

The phones n1 and n2 are in range of each other. Each is given two addresses: that of the attacker p2, and that of an honest phone, which is the desk for n1 and p1 for n2.
The attacker answers pings and relays nothing. But a node [seeks nobody](../docs/links.md) while any configured address is a working peer, so neither n1 nor n2 looks for the other. The two stars stay apart for good.

A trace of all frames that sync heard shows none between n1 and n2 in the whole run. The seed holds without the attacks, with multicast, or with n2 as the cell's known address in place of p2.
The first guess was a fault in reconciliation between the desk and n1. It was wrong: n1 never had the talk.

A real venue needs the same three things: no multicast, a false peer at a configured address, and working configured peers that have no other path to each other. Nothing is lost from the phones that hold the talk.

## The fix

While a configured peer fails [its challenge](bugs/k24-gateway-that-passes-nothing-on.md), a node chooses peers as if it had no working one.

| Option | |
| --- | --- |
| Seek others while a configured peer fails its challenge | Chosen |
| Seek others while any configured peer is not working | One gateway's full disk would turn a sound star into a mesh. Not built |

**The cost** was not measured. Phones that ask a false gateway keep four more peers, though their other gateway may serve them well. So does, for a minute, a phone that has taken a true gateway for false.
**What remains:** two stars stay apart if the peer between them passes its challenge. One that is simply off is [KC20](bugs/kc20-two-stars-stay-apart.md).

## What was run

`NeighbourhoodTest.twoStarsThatOnlyAFalsePeerJoinsFindEachOther` and the seed fail without the fix, and pass with it. The seed's file is kept for `FuzzTest.whatOnceFailed`.
The other tests of `sync`, `node` and `lab` pass with it. No real process was run.
