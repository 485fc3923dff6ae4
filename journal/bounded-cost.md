# Bounded cost

**The problem.** The allowance bounded one badge's bytes, and nothing else. Within it, 12,600 chained joins and 600 changes of the join rule froze a gateway for over 21 minutes.
940 kicks after a chain of 36,000 ran one out of memory, at every start. 32,700 rejected invitations made the directory take 10 s. 9,000 rejected messages left a room's first page empty.
And a second badge could have every node store any amount of the first's. The rules that came of this are in [the protocol, 3.1 and 3.2](../docs/protocol.md#31-allowances).

## Finding costs

`CostFuzzTest` loads the room module with a counter in each method and loop, so work is a number that no busy machine changes. A random graph is a few random *loops* of events, since
costs that grow faster than the events come from repetition. Three badges spend their allowances.

On `d48f5ae`, with the calls for batches replaced by single ones, all 11 known graphs and 24 of 30 random ones broke a bound. The three attacks were stopped in `cameThroughOpenDoor`,
in `Resolution.strike` and in `People.readName`. Now 300 random graphs and the 13 known ones hold. The most that any took, against the bound for three badges, in millions of steps:
a batch 29 of 60, a first read 22 of 60, a later read 0.42 of 1, a start 68 of 180. [The benchmark](figures-of-earlier-builds.md#hostile-badges) has the seconds.

## Two badges

Only the last was built.

| Option | Why not |
| --- | --- |
| Charge what an event needs to its author | A flooder shows a moderator's devices different floods, and her replies and bans overdraw her |
| Limit what one badge may need of each other one | The bound is quadratic in the badges, and its proof is fetched a link at a time |
| Keep only the grants that others cite | A grant cannot be judged without its chain, and its time depended on all that it needed |
| **An overdrawn badge's events are void, held or not** | Chosen. It removed the code that tracked and fetched what was needed |

The author is in the id's last two bytes, so a citation cannot lie about it and costs nothing more. The price is that grants fall with their author: a guest's talk in a closed room, or a whole room.

We had not foreseen what this does to time. An event's time was above that of all its needs, and one node holds a void need where another does not. Placing events again at each overdraft would
reorder what people have read. So time now depends on the event's own chain alone, and an honest author declares the rest. Our first rule let an event with a void need declare any time, so that two badges
could take a room to the top of the range for good. Now the free range grows by one stage with each overdraft.

## Resolution

| Cause | Now |
| --- | --- |
| A state event weighed as much as a message, but stays in memory and is in every resolution | Its bytes count 64 times: 2,400 for a badge, not 37,000. A listed user takes 72 bytes of heap for 3 on the wire |
| A resolution for each power event | One for each batch |
| Each contender's chain of invitations was judged again | `Admissions` judges a link once, and then only against each new cut |
| A set of ancestors for each cut | One bit for each contender |
| Each tip walked its own chain in the store | `Ancestry` reads each link once, and answers by jump pointers |
| Each event was held against every cut and closing | 32 of each. Whoever signs a 33rd cut could have signed an empty one, so that gives no new power |
| Each walk could strike one event and let in the next | Losers are struck too after the second walk, and the fourth is the last |

We weighed a cap on a room's power events, shared among their authors. It would make the cost independent of the number of badges, but former moderators could then push out honest bans. We also weighed
a cap on the depth of invitations: a hostile inviter could use it to keep a guest from moderating. Neither was built, and neither turned out to be needed.

No random history comes near 32 cuts. With that limit and the one on closings set to 1, in the engine and in the reference, the two agreed on 2,000 histories.

## Reads

Verdicts are not stored, since they change, and a node does not judge rooms that it only carries. So `Timeline` remembers runs of rejected events in memory, and the first read after a start pays for them:
400,000 take about 3 s, in slices. Storing the runs would mend that, but they would have to be kept true for rooms that are not open.

One event could also flip, or release, hundreds of thousands of others. Flips are now listed only up to about 8,000 reads, and beyond that clients are told to read the room again.
Released events go through a queue in the store, some 2,000 to a commit.

The fuzzer's seed 294 held its bounds with three badges, but with ten gave a p99 of 1.4 to 1.7 s. Ten overdrafts came in one batch, and each read all its badge's events in the venue's room.
Reading only the profiles made it 0.37 s.

## What remains

- A start takes time in proportion to the store, and ten badges can triple that. A heavier row would help, but the busiest honest talkers need the room.
- The bounds are for each hostile badge, and are tested, not proved. A staff badge has 8 times the allowance, and was not measured.
- Someone with power in a flooded room can make a node forget its runs there, again and again. Each read of that room then takes up to 50,000 rows. Not measured.
