# An offered event passed a relay's other children by

## The problem

In `BusyVenueTest.otherRoomsTakeOnlySpareAirAndComeWhenTheyAreJoined`, the phone `p8` ended with eight members of a room, and everyone else with nine. A trace of every item that named the missing join showed why.

1. `p7` joined while it was cut off. Its join went up a tree that was still forming, and stopped halfway.
2. Its next sweep found that the gateway lacked the join, and offered it. The offer, the request and the event all passed through `p13`, which stored nothing, as a relay should.
3. The gateway named the join to all its children but `p13`, since the event had come from there. `p8` hung from `p13`, and had swept the room five seconds before.

So nothing told `p8`. Its next sweep was due 56 s after the last, and the run ended first. The same befell any event that reached a server by an offer: it was late by up to a minute under talk, and by more in a quiet venue, and the phone did not say that it was catching up.

## Options

| Option | |
| --- | --- |
| The keeper names a pulled event back to its source | Every sweep of a store would send its names back, and the news would go down hop by hop. Not built |
| The relay names it from its cache | A child that lacks the signer's enrolment could not ask the relay for it. Not built |
| A loss alert to the relay's children | Each would sweep all its rooms for one event. Not built |
| **A relay with another child that wants the room fetches the event too** | Kept. It then spreads like any event that was named. A row of strangers still stores nothing |

`RelayedOfferTest` shows it with one node.

## The other reports of lost events

[The whole change of windows](windows-for-connections.md#what-was-left-out) was said to lose events on five tests. Its patch was applied to `3424787c`, and `StrangersTest`, the pocketed phones of `StrainedConnectionsTest`, plain seed 39 and seed 1 with all extras were run again. **All passed**, so those failures were most likely of earlier forms of that change, and could not be traced.

## A join that a sweep took to be on its way

On seed 54 of `BusyVenueTest.soDoesACrowdOfTwentySix`, no server had `p9`'s join 28 s after it was made. It had been pushed into a tree that was still forming, and a neighbour had given its receipt.
Three seconds later `p9`'s sweep showed that the gateway lacked it. But so young an event is taken to be on its way, so it was not offered, and the next sweep was 39 s off.

Such an event now counts as an offer, if it is the user's own. So the next sweep comes in 8 s and offers it (`LostPushTest`). To count everyone's events would make busy rooms sweep more often, and was not tried. Why the push stopped was not traced.
