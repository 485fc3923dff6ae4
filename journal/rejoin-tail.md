# The tail of `rejoin`

The aim for `rejoin` is 18 s on seven seeds of eight, and it is met on four. Eight radios have sent nearly all of the backlog by 12 or 13 s. Traces of every frame
on four seeds show where the rest of the time goes. Two of the causes were mended in [a patch](rejoin-tail.patch), which is not in the product.

## The causes

1. **Helpers are given up while they send.** A listing names helpers that the asker has never heard. `Crowd.named` makes a stand-in for each, and their later frames update another object.
   So `Supply` sees them as silent, and a deflated parcel yields nothing until it is whole. On seed 3 the asker took some 1,400 events back to the source, a second before they came.
   The source then sent them again for 20 s. The patch looks the helper up anew.
2. **A repeated request is fragile.** It names each event twelve times, to pay for its answer. So 50 events take a dozen frames, each sent once, and at a loss of one in ten some frame is lost seven times in ten.
   Each further round takes 6 s (seed 7). The patch also sends the plain list, twice.
3. **The last events go plainly,** so a few of 40 listeners miss each. Those ask only after the lane has been quiet for a round trip, or after the next digest (seeds 3 and 7). Not mended.
4. **The returning hub names all that it has just overheard,** 2,300 hints on seed 3, ahead of the parcels that it owes the other side. One of those took 10 s in place of 3. Not mended.
5. **Two phones may both give the listing** (seed 4), and more radios then send than the channel carries. Not mended.

## Figures

Seconds to catch up, one run of each seed:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean | Within 18 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The product | 14.3 | 23.5 | 25.9 | 16.9 | 18.9 | 18.6 | 17.3 | 16.0 | 18.9 | 4 |
| Cause 1 mended | 13.7 | 18.2 | 36.8 | 21.1 | 21.0 | 20.5 | 25.7 | 16.1 | 21.6 | 2 |
| Causes 1 and 2 mended | 13.7 | 18.2 | 22.1 | 21.1 | 18.5 | 20.5 | 16.2 | 16.1 | 18.3 | 3 |

The first mend was expected to be a plain gain, and by itself it is a loss. Most likely the needless second sending had been repairing the losses of cause 2.
Both together gain less than a redraw moves, and seed 4 then takes 4.56 times its message bytes on the air, against a limit of 4.5. So the patch was left out.
Causes 3 and 4 are the next to try, on top of it: send a repeated request's events in a parcel, and let a hub name an overheard backlog only after its own parcels.
