# Ferries

Ferries bring talk in to a group that is cut off. The figures are from before they were [narrowed and merged](#who-becomes-a-ferry), and the scenario `walkers` has not been run since.

**The problem.** In a busy venue a stranger brought a cut-off group's talk out, but not the answers in. Nobody at the venue knew which rooms the group wanted, and spare air cannot carry them all.
The scenario `walkers` shows it: four walkers go between a field of 300 and a venue that says ten messages a second.

## The options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Every phone of the group gets the list of rooms, as first planned | Its very first walker could then bring talk back. But when a hall's gateway returns, all 300 would fetch everyone's rooms |
| A list of badges, spread by gossip | A third of the bytes, and it would cover invitations. It floods in the same way, and never falls silent in a venue without servers |
| The walker subscribes to the rooms, and keeps them | It would fetch their whole past, in a round trip for each room |
| **Only a visitor who has come from a server asks the root for the list** | Chosen. A crowd that loses its gateway has no visitors, and four places at each end bound the rest. It costs up to one more leg at first |

## What failed

- **Taking the last list.** Walkers meet on the road, and one then takes the other for a group. Its list of two rooms replaced that of 310. Lists are now merged.
- **Routing an offer as any other query.** That goes up to the root, down one other branch, and ends at the first member. So it missed members in the walker's own branch, and a room's second member, for up to 14 minutes. Three passes did not help, nor did telling all members to compare. An offer now goes to every subscriber.
- **Word of delivery made the field take itself for connected.** Every phone then offered its cargo in every round: 10 MB of offers, against 1.4 MB with no ferry. A dense crowd without a network now keeps to its ration, and offers fewer names at once. Together that leaves 4.2 MB.

## Figures

Simulated. The walkers need 240 to 480 s for a leg, and stay for two minutes. On seed 1 the first of them is back in the field with talk after about 1,250 s, and nothing can come in sooner.

| Seed 1 | Out: median, p90 | Private talk in: median, p90, worst | The floor, kB/s |
| --- | --- | --- | --- |
| Without ferries | 510 s, 878 s | Nothing until the internet reaches the field | 31 |
| With ferries | 491 s, 758 s | 664 s, 1,165 s, 1,300 s | 41 |

Everyone has everything 454 s after the last word. The connections and the comparison of stores changed between these two runs, so the air is not this change's alone.

**The aim was a p90 of 900 s, and inwards that is missed.** The first walk out is wasted, since the walker has no list yet. The model that reached 900 s had every phone in the field hold one.

## Who becomes a ferry

At first, every phone that had lost its network for a minute asked its root what is wanted. The root sends its companions away, but a run that only logged such questions found them in about 20 tests. The ration above acts in large crowds that are cut off, with or without a ferry.

A narrow form was tried: only a partial phone that has been alone for 40 s asks, and only phones that have heard a ferry keep to the ration. Of 324 fuzzed records four then changed, and all other tests of sync, node and lab passed, as did the Summit.
But the ferry's own four tests failed. Their walkers cross in 10 s, so they are most likely never alone for long enough. Nor would people be who walk together.
As merged, only a partial phone asks, and only if most of its peers are not ones that it had near a server. The four tests pass with that.
The ration of offers was left out, so a large field may again spend much air on them. It is in [the first patch](ferries.patch), with the scenario `walkers`.

## A group with a Wi-Fi of its own

Any network passed for a way to a server. So a walker took such a group for a venue, and its phones refused her question as if they had a server. Four things were needed, on eight layouts: 8 or 40 phones, with multicast or without, and walkers who join the Wi-Fi or do not. All were simulated on one seed.

| Step | Layouts that hold |
| --- | --- |
| Before | The test stopped at its first |
| A network is doubted after two minutes with no word of a delivery. The list has the rooms of the answering phone's cargo, and an offer is flooded over the Wi-Fi | 6 of 8 |
| **A network counts only if it is known to have a server, or a server has answered among the same peers.** Word of a delivery proves nothing, since a ferry brings it | Of the four with 40 phones, 3 |
| A phone that has ever been partial is a ferry. On a quick Wi-Fi the walker had matched stores with the group, and so had stopped being one | The fourth too |

A hub at first passed each offer to up to 128 leaves, which would let anyone multiply a query. It now takes the events itself, and its leaves find them there. `FerryTest` keeps four of the layouts, which hold with that.

The answer that shows a server is not signed. A liar can make one walker pass a group by, as it could by refusing her question. [Beats](one-trunk.md) would not do here: they exist only for a gateway with no line.

## What is left

- A phone that has been restarted in the group is no ferry until it has been near a server.
- On a group's own Wi-Fi, the list has only the rooms in which the group has said something, and those of the answering phone's subtree.
- An invitation to a room that nobody in the group has joined is not ferried.
- The list is not signed, and four made-up names take the four places.
