# A room opens at its newest talk

## The problem

[Taking talk out of the chain](talk-and-keep.md) was not enough. Talk still waited for its link, so a newcomer's newest 199 messages needed 11,105 of 40,000 events, and took 175 to 195 s.
Without the links they need 420 events, and at 2 million 559. [The manual](../docs/windows.md) says what was built. This entry has the choices, and what went wrong.

## One number for each room

| Option | For | Against |
| --- | --- | --- |
| A list of gaps | After a night off, yesterday's talk is known to be whole | Merging and splitting, a token for each gap, and a closing of each to be trusted |
| **One place, from which the room is whole** | One line in a note, and no change of the schema. A second night only moves it forward | Yesterday's talk counts as part of the gap until the room compares level |

The page needed no new index either. The store already has each room in order, and a holder has the power events in memory.

## Talk whose link never comes

Inside a window, talk is placed without a link that points into the gap. If that link does not exist, other nodes never show the talk, and views would differ for good. One lie about an age is enough.

| Option | Why not |
| --- | --- |
| Leave it shown | Breaks the one history |
| Unplace it when the gap closes | Arrival numbers are a running checksum, and readers everywhere hold ids of placed events |
| Have servers release every dangling link | A venue may have no server, and anyone could spend their allowance |
| **A verdict, `STRANDED`** | Chosen, since every reader already copes with a verdict that changes. It costs a read of the room when its gap closes |

The property test found the one hole, in its 147th history: a stranded `KEEP` was released by the next `KEEP`, which linked to it. So the review's first pass heeds no release.

Stranding is right but ugly, since a user sees a message vanish. Honest runs hit it in two ways.

- **A gap closed too early,** because the pull calls a room level while a few events are missing. A closing is now first tried, and waits if it would strand anything: one minute, or ten if the source holds more.
- **The fuzzer wiped a phone** whose last message had left, but not the one before. Full nodes kept it waiting, and a phone with a gap showed it. The newest page now names what its holder keeps waiting.
  The exact cure is to release only what a page has vouched for. It was not built: all backfill would first be stored as waiting, and live talk has no page.

## The link's age is rounded up

The first rule released talk whose link *might* be in the gap. The lowest age is a second, and in a rush a whole page is younger than that, so a sender's messages overtook each other inside the window. The fuzzer found it.
Talk is now released only if its link *must* be in the gap, and a page carries the links that are in doubt.

## What a page leaves out

Accepted messages alone are counted, and joins come only as needs. A test of that caught the first page sending every join of the room, since the "resolved order" also lists events that do not contend.
A message that needs over 256 events goes alone. Fetching every chain to its root would let one badge hold up each newcomer for minutes.

## Banning from a window

Refusing while there is a gap would stop a moderator for hours in a large room. Signing at once would withdraw all that a quiet subject had said. One more query, for the subject's last events, costs two round trips.

## Clients

Giving backfill to clients as late events was the path of no change. A stock client would then get 100,000 old messages at the bottom, and be told to read the room again every 30 s. So it is no news, and a bot on a phone must page back for it.
A reading at the gap gives no empty page, which a client may take for the room's start. It waits, and then fails with 503.

The app keeps a third key, where its own timeline has a hole. If that followed the node's gap, a page that shows last night's talk would load the whole night as the gap filled.

Only the run in Chromium found these four. The page hung, because the unread count asked for earlier messages in a loop. A post stayed "only on this device", because the phone lacked its gateway's enrolment and could not check the receipt.
The window never moved unless its user scrolled: sync compares by clocks, which say nothing of the order, so it now also asks for one page for each 512 events. And talk beyond the gap was marked as late.

## A phone that is online

`bench days` crashed at 2 million events because its busiest talkers spent their allowances. With that mended, it showed the home server pushing the whole venue to a phone: 133,864 events of 145,700.
A phone with no neighbour now subscribes on its stream, and holds 187,184 of 2 million. One with neighbours may be their only way home, and still takes everything.

It still misses its limits on memory, disk and start ([figures](figures-of-earlier-builds.md#three-days-on-a-phone)). A third of its events are the announcements' 30,000 joins and their enrolments. Following a room without a join would remove those, and is not built.

## Through two strangers

The limit is 20 s for nine seeds of ten, and it is missed. A relay sends each event of a page twice, which fills its link for 3 to 5 s. Both copies of some event are still lost on most hops, and each such loss costs 2.5 s.
These were tried at 40,000 events on 30 seeds, on builds a few commits apart. None was kept, since other draws move the figures as much.

| Median / ninth of ten, s | Broadcast | Unicast |
| --- | --- | --- |
| As it is, on two builds | 20.1 / 23.2; 20.4 / 22.5 | 18.7 / 21.4; 18.8 / 22.7 |
| Three copies | 20.7 / 25.7 | 21.0 / 23.8 |
| One copy, and three of the last 24 | 19.8 / 23.2 | 18.7 / 21.7 |
| Two copies, three of the last 24, and early repeats ignored | 19.9 / 25.1 | 19.0 / 23.7 |
| Asking again for the last 8 after a quarter of a round trip | 20.5 / 23.9 | 18.7 / 21.7 |
| The last 12 sent loose, ahead of parcels | 20.0 / 22.9 | 18.7 / 20.0 |

About one broadcast seed in 20 takes nearly a minute. In the one that was traced, the nearest stranger sent parcels of other events for 39 s. Coding each hop [met the limit](pages-through-strangers.md).
