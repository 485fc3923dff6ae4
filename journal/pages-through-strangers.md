# A page through strangers, and a liar among them

Two things were left over from [the pull](the-pull.md). One room through two strangers took 21 to 23 s against a limit of 20, and nobody had run a liar against it.

## Speed

The figures are of `bench newcomer` with 600 people and 40,000 events, on 50 seeds: the median, and the ninth of ten. Each link has a round trip of 2 s and loses a tenth.

**The floor** through two strangers is about 11 s: 2 s to hear a neighbour, 3 s for the query, 3 s for the first byte to return, and 3 s of one link for the page. One room on one link cannot beat the 9.5 s for which a new phone's join is held.

| Seconds | Two strangers, broadcast | Two strangers, connections | One room, broadcast | Four rooms, broadcast |
| --- | --- | --- | --- | --- |
| Before, with reliable connections | 20.8 / 22.9 | 16.3 / 18.5 | 10.0 / 12.0 | 15.3 / 18.0 |
| A relay packs a page in parcels of 32 shares, and no longer sends each event twice | 15.8 / 18.6 | 15.2 / 17.2 | | |
| Each hop sends a newest page's events with its names | 15.3 / 16.0 | 14.7 / 16.1 | 9.5 / 9.5 | 14.0 / 14.0 |

The second change replaced a relay's prefetching. It holds only among a few neighbours with a long round trip, since the asker may hold some of the page. From the last row on, the benchmark also waits until the window covers the talk.

All of four rooms on a connection took 1.53 to 1.58 times their link time, against a limit of 1.5.

| Change | Link times |
| --- | --- |
| No margin of spare shares on connections. Not kept | 1.54 to 1.70 |
| Backfill's names and requests go once, and not twice | 1.52 to 1.54 |
| Only newest pages go unasked, since a repeated page sent 1,100 held events again; and a lost frame of backfill is not resent on a stale report, which had sent nearly each four times. These two were measured together | 1.29 to 1.32 |
| The pages that widen a window go ahead of backfill on a roomy lane. It had fallen half of the fetched talk behind | 1.37 to 1.38 |

`overnight`'s newest talk had a p90 of 34 s. Traces showed single hops holding a reply for 10 to 25 s behind other peers' backfill. [One queue for each radio](../docs/connections.md) mended that, with no change to the pull.

## Liars

`FalseKeeperTest` connects a liar to a new phone and to both relays before its keeper. There is no tree, so every relay must search. The liar denies that anything is missing, or names events that it never gives, or sends forgeries with real hints, or subscribes to everything and stays silent.
No window was ever wrong, since [it is proved](proving-a-window.md). But at first the room never came.

| What went wrong | Mend |
| --- | --- |
| A relay sent queries to whoever had claimed the highest count | It remembers only where a keeper answered, and asks the other sides now and then |
| The first keeper's answer ended a search, and a liar is always first | It must have news, and no better side may be outstanding |
| One silent side made every relay on the path time out at the same moment | Each hop is a fifth less patient than the one before |
| Any neighbour's forgery filled an order | Only the source's copy does, or one that has been checked |
| A stranger's or a liar's first word settled a room for good | A new phone goes on until a keeper has answered, and a second source has been tried |
| Retries backed off to minutes, and searched widely only at powers of two | They back off later, and search widely every time where air is plentiful |

**Counting a source's failures was worse than taking turns.** An honest relay whose keeper had left collected 300 missed events, and was never asked again, while the liar had 40. Two of four seeds then failed under the boaster, and three of eight under the denier.
Now whoever failed longest ago is next, and one who has delivered comes first. All 24 runs of those two liars then kept every promise.

It is slow. A boaster beside every node of the path costs a stall of 22 to 37 s for each combination of choices, so the room took 6 to 11 minutes. On the first version, honest nodes sent 0.1 to 1.9 times the liar's bytes in addition. The test allows 4.

**Not done.** A relay still checks no signature of what it passes on. A child can claim any number of readers, and so sway which rooms a floor broadcasts. Only the `greed` attack's cost in bytes is tested.

## A connection that lost events

Under the liars, each long sweep through relays ended with 8 to 14 events missed, after a stall of 50 s. No liar was needed for that. A frame that was lost twice was overtaken by so many others that they overwrote its dictionary, and it could no longer be unpacked.
A slice that would do that now goes unpacked (`OvertakenSliceTest`). The same sweep then missed none.

## The wrong twin

`late-arrival`'s last latecomer waited 110 s, against a limit of 75. Two events of its set-up share a hint by chance. The phone was given the one of another room, whose enrolment no page names, and kept it for 90 s as an orphan. All that time it counted as the page's last event.
An order that has waited 10 s for nothing but one or two orphans now drops them, and the page is asked for again. The last latecomer then took 31 s.

## Joining in a pocket

`BusyVenueTest` allows 30 s on each of 300 seeds. The median is 17 s, and about one seed in a hundred missed, each for a reason of its own.

| Cause | Mend |
| --- | --- |
| A page was ordered on broadcasts that the phone hardly hears, and stayed there once it had a parent | The order is given up, and the parent is asked |
| Seven dials in a row failed, and the pauses between them had grown to seconds | A phone with no neighbour makes no pause after its first ten failures |
| The root of an island could take no parent for 10 s, and had settled the room on a stranger's word | For 40 s after a join, a phone with no parent asks its peers every 6 s |

## At two million events

One room took 28.7 s on connections and 30.2 s on broadcasts, for nine seeds of ten, where the limit is 12. The small benchmark shows neither of the two likely causes.

- At that size the plenary is most likely [a rush](proving-a-window.md) throughout, so its window needs a keeper's word. But the neighbour doubts itself for some 20 s after meeting a phone that lacks so much. This is inferred from traces at smaller sizes.
- A page waits until 4,096 of its room's events are counted, and rooms are read one after another. The neighbour's own sweeps had started on other rooms first. That cost 4 s in a trace at 300,000 events.

Both were mended together: any member with no gap is believed over an old rush, and a room whose page is awaited is read first. On three seeds, one room then took 9.5 s on either link. On connections, four rooms took 20.0 s, which leaves no margin, and one through two strangers at most 16.0.

A review found that "any member" was too many. A phone that has just joined has no gap yet, and may have overheard a part of the rush. A member may know that it is behind. And its page was believed however long the fetch had taken, which is the very fault that made [a keeper's word](proving-a-window.md) expire. So the member must have joined before the page starts, must know of nothing that it lacks, and its page must be fresh.
One case stays, as it does with a keeper: a member that was switched off during the rush, and has met nobody since who knows better. The rest of the rush then comes as late messages.

Those conditions cost nothing in the benchmark. With 30,000 people and two million events, on ten seeds:

| The ninth of ten, and the worst | Limit | Connections | Broadcasts |
| --- | --- | --- | --- |
| One room | 12 s | 9.5, 9.5 | 9.5, 9.5 |
| Four rooms | 20 s | 20.0, 20.2 | 20.0, 20.0 |
| One room through two strangers | 20 s | 16.0, 24.6 | 17.2, 17.7 |

What each of the two changes gains alone was not measured at that size.

Both act only at a holder of 100,000 events or more. At 95,000, one room takes 9.5 or 9.6 s without them, on five seeds and either link, so there the weaker word would gain nothing. In small stores they also redrew `congress-wing`, to no purpose. With the threshold, its record is again the same, byte for byte.
