# One shared tree

In `small-rooms`, 300 phones talk in 300 rooms of two to eight, and each message went out about 380 times for three readers. Hubs broadcast everything, every listener was a well, and the crossings between their basins carried everything again.
[An earlier attempt](stopping-the-flood.md) at one tree had failed on loops, on lists of 55 rooms, and on the backlog when the talk ended. [The manual](../docs/trees.md#the-shared-tree) has the design that replaced the basins.

**Every figure is one simulated run on seed 1,** unless seeds are named. The pull and carrying changed beside this work, so only rows that are said to share a base can be compared. `sr` is the first 190 s of `small-rooms`, with no history and no latecomers. The gateway dies at 120 s.

## The steps

| `sr` | p90 with the gateway, s | p90 at 150 to 178 s, without it | Air, MB |
| --- | --- | --- | --- |
| Basins | 12.3 | 18.6 | |
| Basins, with no debt of other rooms | 11.6 | 13.8 | 46 |
| First tree: it forms once the broadcasts prove slow, and a new parent is named 30 s of talk | 7.4 | 72 | 64 |
| It forms before the talk, and names only what is in doubt (pull and cargo off) | 2.8 | 84 | 31 |
| Beats, a wait before each move, and no phone leaves its parent to be root (the same base) | 4.2 | **1.9** | 13 |
| The same with the pull | 5.2 | 3.2 | 22 |

In a steady 20 s, 60 messages then cost about 1,100 copies, or 19 each. The whole `small-rooms`, with cargo, held every promise: a p90 of 2.9 s with the gateway and 2.7 without, the newest talk in 27 s, and caught up in 26.

**On eight fresh seeds,** 11 to 18, the finished work holds every promise of `small-rooms`. The p90 is 2.6 to 6.6 s with the gateway and 2.4 to 9.4 without, and the p99 up to 21 s. The newest talk takes 16 to 24 s, and catching up 1 to 16. `guest-wifi` takes 37 MB instead of 184.

## Loops: a path, and a beat

- **Sequence numbers alone,** as in Babel, were not built. A node whose only feasible parent has walked away waits for the root's next number, and here a parent is lost every second.
- **Paths alone,** as in BGP, mend such a break at once, for two bytes a hop. A dead root was to be ended by a bound on depth that grew by one hop in ten round trips. **That failed:** stands are rationed on a busy channel, so the ghost grew more slowly than the bound. Its mean depth was 22 after 80 s.
- **Paths and a beat** are what is built. Only a new beat loosens the bound.

The loops were half of it. Every orphan also took the best offer at once, and claimed to be root if its name was greater: 800 to 1,400 moves in 10 s, each of which moved subscriptions and replayed talk. Now only the dead root's children become roots, and the others wait by their depth. There were 38 moves in the 10 s after the death. The two changes were not measured apart.
The first wait for a shortcut was too long: 26 phones that gathered stood nine deep for ten seconds. It now falls with the square of the hops saved.

## When the tree spans a crowd

- **"When the broadcasts are slow"** failed. A radio learns that only by sending large frames, so the tree formed in the jam that it was to prevent, and a pocket never learns it. The round trip of a connection is known to both ends at once.
- **"Whenever talk is heavy"** failed in `changeover`, whose round trips take 2 s. One listener saw a burst, its plan spread, and the p90 went from 7 s to 71 in a tree 25 deep. Such a floor now keeps its listeners as wells.
- **With no broadcasts and no server,** the tree took 22 MB where the old way takes 64, but its p90 was 1.3 s against 0.8, and 6 s against 1.2 where three in ten walk. Light talk keeps the old way there.
- **Plans that roots inherit** kept each other alive in silence, twice: between two networks, and between orphans. A plan is now inherited only within two minutes of talk.
- **The way back to the broadcasts** first passed its test by luck. A plenary of 180 filled the air through the tree, and 135 phones took office at once. Turns at standing gave 2 hubs, and then 37, since nobody could hear them. With the room also taken off the tree before any hub is heard, there is one.
- **The cost** is five connections a phone instead of two or three. In `real-phones`, where all talk is broadcast anyway, the p90 was 1.3 s and the airtime 2.59. Before the pull and the tree they were 1.2 and 2.58. Idle air exceeded the fuzzer's limit until the link sent a beat at once only to those who depend on it.

## Dialling

All used to dial the listeners, which gave up one child to take the next. In a spanning tree nobody advertises as one, and the random graph of degree five is 5.4 deep on that floor. Preferring phones near a server was not measured by itself.

On one base, a pocket that dials more peers after losing its parent, and also broadcasts its own message, took `changeover` from a p90 of 5.7 s and a p99 of 22.5 to 4.4 and 16.3. **The limit of 12 s is missed.** Basins gave 19.6 and 14.8 on two other bases, and the finished work gives 5.3 and 22.9. So no gain in the p99 is shown.
Most late pairs are pockets, or messages of walkers: a break takes 4 s to notice, and the new parent's names and the request for them take five flights of a second.

## What the tree showed in the pull

| Change | Gain |
| --- | --- |
| A pocket drops a query on the broadcasts once it has a parent | Of crowds of 18 that gather and join rooms, 12 in 60 missed 30 s before, and 1 in 100 after |
| Four times the first window, on a channel that has shown no queue | None of 250 missed. The newest talk of `overnight` came in 28 s instead of 48, with other changes to the pull between the two |
| No lane pacer on a free Bluetooth connection | Nothing: 28.7 s with the pacer, and 32.6 without |
| On lossy connections the pull waits for the push, and other rooms get no air under heavy talk | A rush caught up in 78 and 99 s instead of 184 and 158 (seeds 6 and 1). With no pull at all it took 46 and 56, so most of that waste is left |

## What is left

- `overnight` misses its 25 s for the newest talk, with 28 to 33. `congress-wing` has a Bluetooth p90 of 0.8 s, but one room is 88% in time, and the last latecomer takes 111 s.
- Stands are not signed. In a crowd with quick connections, a false root can stop the broadcasts, and a busy room must then fit into the tree. That is unmeasured.
- No scenario has a busy room beside small ones for long, so that plan is tested only by `AirPlannerTest` and two cases of `BusyVenueTest`.

| What could go next | Lines | What must be true first |
| --- | --- | --- |
| `RouteTable`, `RouteExchange`, `Usefulness`, and half of `Mesh` | 550 | The shared tree meets 10 s at round trips of 2 s, or such links are no longer promised |
| `Dispatch`, `GapWatch`, `Losses`, `Recap`, and the branches for lossy links | 500 | They move beneath the lane |
| Pushed catch-up: most of `Arrears`, `Scheduler` and `PeerSendQueue` | 350 | The pull carries a rush on lossy connections as well as the push does |
| `Feed`'s rules for whom to compare with, and the load in `Topics` | 150 | Phones no longer compare whole stores over connections |
| Crossings | 60 | Two networks elect one root, and subscribe for their members |
