# One pull for single rooms

Every phone wanted every event, so latecomers filled a hall's air for good ([stopping the flood](stopping-the-flood.md)). Once a phone may lack other people's rooms, its neighbour is usually a stranger to its own.
It needs a way to get one room from whoever keeps it, newest first, without making the phones between them keep it too. [The manual](../docs/sync.md#the-pull) says what was built.

All figures are simulated, on seed 1 unless others are named. Draws move them by up to a factor of two, so trust only the large steps. The tree, the appetites and the broadcasting of a rush changed at the same time, and a row says so where that matters.

## The options

| Option | What speaks for or against it |
| --- | --- |
| A parent keeps its children's rooms | Measured before: 180,000 events came where 63,000 were needed, and `overnight` never recovered |
| A holder pushes what a comparison shows | It saves a round trip. But the sender sets the pace, two sources send the same, and a relay cannot serve two askers with one copy. Not built again |
| Ask only neighbours, and dial until one has the room | The first prototype took `real-phones` to 55–68 s. It never finds a small room |
| **Names from a keeper, events from anyone** | Chosen. A name is 4 bytes and an event 200, so only the cheap half has to go all the way |

## What each change gained

"Newest" is the p90 of the time until a latecomer shows the newest 50 messages of all its rooms. The limit is 25 s. Most rows are from runs that were cut off after four minutes.

| Change | `late-arrival`, newest | `overnight`, newest | `real-phones`, caught up |
| --- | --- | --- | --- |
| Before | 108 messages lost | Collapse | 113–208 s |
| The pull, on the old basins | 170 s | 21 lost, 106 views differ | 182 s |
| With the tree, and less cargo | Over 140 s | 126 s, nothing lost | 205 s |
| Events from any peer that holds them, and no first query on the slow broadcasts | 47 s | 63 s | 131 s |
| Others' changes, and smaller windows in a jam | 29 s | 64 s | 142 s |
| A first page of 60 messages, and not 50 | **15 s** | 37 s; 52 s on seed 2 | |

- **Nearer peers** cut the events that `overnight` relayed from 57,700 to 22,600. The lab gives seated phones the whole set-up, which flatters this: in a real hall fewer strangers hold a room's past, and more must come from the gateway.
- **The first query** went to whichever phone a newcomer heard first, by broadcast, and took 28 s to fail. 
- **Sixty messages.** The newest 50 at the moment of a join are no longer the newest 50 when the page is made, so one message was often left to the backfill. `congress-wing` went from 73 s to 20.5 s by this and the changes beside it.

On one Bluetooth link with a round trip of 2 s and a tenth lost (600 people, 40,000 events, ten seeds):

| Change | Effect |
| --- | --- |
| A join asks for its page at once, though the join itself is held for 9.5 s | One room, 14–17 s to 9.5 s. Four take 14 to 16 s |
| A repeated query says which parts of the reply have come, and needs are left out once none is new | All of four rooms, 2.1 times their link time to 1.25–1.35 |
| A page is asked for again while another backlog keeps its source busy | Through two strangers, a median of 40–48 s to 18–21 |
| A relay sends a page's events twice | 14 s on connections and 18.5 on broadcasts. The ninth seed of ten takes 24 to 26 s, and **the limit is 20** |

A relay also fetches a page before it is asked, among a few neighbours. That should save a round trip for each relay, and was not measured alone.

## What failed

- **Following the tree alone.** On fixed links with no gateway there is no tree, and a room two strangers away never came. So a query can search.
- **Believing the last answer.** Phones that are equally behind vouch for each other, and a stranger's cache looks like a whole room. Gaps closed falsely, which hid 100 to 1,500 messages in a run.
  The highest count now stands for two minutes, and a stranger closes a gap only after eight sweeps. Eight on broadcasts too took one venue from 5 s to 285 s, so there it is two.
- **Ending a sweep at the first event that does not come.** One need that its holder lacked stopped a room for good.
- **Dropping the newcomer's doubled frames** with the tour. Seven first posts in 200 then took over 17 s. They are back, and a keeper asks a newcomer for its enrolment at its first query.
  One in 10,000 still took 20.3 s, behind parcels that mended its store, so those now wait for its first 20 s.
- **Higher targets of delay,** 3.5 and 2.2 for 2.5 and 1.2: 52 s for 47 in `late-arrival`, and 143 s for 131 in `real-phones`.
- **Giving up a sweep after 5 s without progress** ([patch](the-pull-stalls.patch)). The tail of `overnight` is queries that take 20 to 45 s to fail. The p90 went from 36 s to 32 on one seed, and from 52 to 57 on another.
- **A thin channel that twelve phones jam** (`StrainedConnectionsTest`). The old code misses its ten minutes on 8 of 48 other seeds. The pull missed on 13 of 16, and with no sweeps at all the rest missed on 7.
  The queue on the air grows until connections time out, 40 to 90 times for each phone. Windows of two, no dialling and no mending in a jam brought that to 11 of 32. A wider window for what an author offers gained nothing. **It is still worse than before.**
- **Pulling beside a pushed backlog** on lossy connections (`BasinTest`'s rush) brought a third of it twice. Making sweeps wait while such a backlog flows, with no mending of stores meanwhile, took 158–191 s to 118 at worst on three seeds, against a limit of 100.
  Stopping the mending on every full lossy channel took `packed` from 126 s to 152.

## Wrong answers found in review

Each has a test that fails without its fix. Seeds 5, 19 and 195 of the third day had all been redrawn into passing by then, so a pass there shows nothing. A fresh sweep of seeds 1 to 60 failed on 15, 27 and 33, and afterwards only on 15.

| Wrong answer | Cause | Fix and test |
| --- | --- | --- |
| A gap closed with 240 of 300 messages missing, much as on seed 195 | A keeper's count lapsed after two minutes, and eight failed searches made any cache good enough | Counts and missing citations keep it open. `GapClosingTest` |
| A window lacked 6 messages (seed 33) | The newest page of a holder that was behind ended before the window, and widened it all the same | The page must name the window's first event. `GapClosingTest` |
| A window lacked 48 for under a second (`summit`) | The home server gave a page in the 1.5 s in which 1,800 events of an outage reached it | The page waits. `GapClosingTest`; the scenario itself was not run again with this change |
| A window lacked 14 for 3 ms (`newcomers`) | It was told of in the commit that opened it, while 2,000 waiting events took one more to place | Until then it is said to start at the last placed event. `BackfillTest` |
| No "catching up" (seed 19) | Listings on an ignored link were not noted | It was already mended, and now has `UnheededTest` |
| No "catching up" (seed 27) | A partial phone let a listing go by, and a digest in the same frame ended its being partial | It remembers the listing for 30 s. `UnheededTest` |
| One forgery hid a message for the whole five minutes of a run, in three of four set-ups | A relay served its copy by hint, and each request renewed it | The copy is dropped when its receiver asks anew. `RelayCacheTest` |
| A wiped moderator's ban waited anew for an event whose holder had left | A remembered count passed both for a catch-up under way and for a word just spoken | It is dated by its answer. `RecoveryTest` |

Two simpler rules were weighed, and not built. Never believing a stranger would leave a gap for good with a room's only member in a hall with no server. Checking signatures at relays needs enrolments that a relay lacks, and stops no liar who has a badge.

**Seed 61 was still wrong,** until [windows were proved](proving-a-window.md). A stranger with 217 of a room's 414 events gave a newcomer its first page. The window then lacked 197 messages for 2.2 s, until a later page moved it. The phone already held a later message, whose missing parent might have warned it. Of seeds 61 to 100, seed 90 fails too, and was not traced: a window skipped 19 messages, where 20 is the least.

Seed 15 looks like the checker's fault. A phone leaves a room before it joins, and is rightly refused. But the refusal is held until after the join was asked for, and `AnswerCheck` goes by the time of the refusal.

## What is left

- `real-phones` takes 131 to 142 s and 2.8 times its bytes, against 55 s and 2.0. While the forty return, the pull has under a third of a full channel. Talk takes as much, a third of that as duplicates, and names take an eighth.
  Forty phones that lack the same room each have it listed separately. A relay could keep a listing, as it keeps events.
- `packed` takes 126 s, against 90. Its backlog is still pushed.
- `changeover` catches up in 6 s, at 1.74 times its bytes against 1.3.
- The directory is a topic that every phone keeps, so it still grows with the public rooms. A name that changes while a phone is away comes only with a page.
- A forwarded answer is paid from the budget of the link where it began, which everyone behind that link shares.
- A relay remembers on whose side a keeper last spoke, by a count that it cannot check. With no way up and no subscriber, a liar there gets every query that is not a wide search. This was read, not run.
- A false keeper, or a member that is behind and does not know it, can still close a gap. A stranger's page can have holes, and a server answers sweeps as a keeper in the middle of a backlog. The highest count is forgotten at a restart.

## What can be deleted next

The pull has 3,100 lines, and the tour, the rounds of rooms and the diversion had 1,200. It has since [replaced the comparison of whole stores](one-reconciler.md), and this was the estimate.

| What | Lines | What must be true first |
| --- | --- | --- |
| `Reconciler`, `Describer`, `Inquiry`, `Stalemates`, `Drawers`, `Offers`, `Floor`, `Appetites` | 1,500 | Servers sweep every topic, enrolments and receipts included, at 10,000 events a second. Phones that lack the same on quick broadcasts overhear one another's queries and requests, as `rejoin` needs |
| `Stocktake`, `Stocktakes`, `Shortfall`, `Tally`, most of `HomeLag` | 550 | The same. A settled sweep of each topic is then the only proof of being level |
| `Credit`, `Deputies`, `Standby`, `Train`, and the backlog's half of `Fetcher` | 450 | No listing feeds the fetcher any more, and a `Get` can pay its way once a reserve is spent |
| The catch-up of `Arrears` and `Scheduler`, and `Recap` | 250 | The pull alone carries `packed` and `BasinTest`'s rush, so that no backlog is pushed |
