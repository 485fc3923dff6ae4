# Phones that ended without members

**The problem.** In [the whole venue](where-the-time-goes.md), 13 of 300 phones ended with 1 to 624 members too few, and one message took 110 s. All 13 were in the largest room, which has 272,000 events, and were still fetching its past. That takes a phone four to ten minutes.

## Nothing looked at the newest events

A room has one sweep at a time, and it goes from new to old. Whatever was lost behind it waited for its end.

| Option | |
| --- | --- |
| End the sweep now and then, and begin another | A sweep that lacks much lists from the newest event on, so each would list again all that has come. Not built |
| Compare again all that the sweep has passed | That includes what is still on order, which would be listed twice. Not built |
| **Compare the newest five minutes again, every 8 s** | Built, on networks only. Bluetooth has less air, and was not measured |

In `LongBackfillTest` a lost event then takes 5 s, where it took the 17 s that were left of the backfill. In the venue, the phones that we asked then lacked two of the room's 4,085 new joins at most.
**Wrong at first:** we took this for the whole cause. With it alone, six phones still ended with 1 to 235 members too few, and 37 did in a shorter run.

## The sweep stopped asking for needs

We then asked the phones, twice a minute, who was missing. It was nearly always people who had joined three days before. One phone held 240,000 of the room's events and lacked 1,405 of those 2,690 joins.

A listing can name what its events rest on. That costs the server a read for each, so a sweep stops asking once a listing has shown no new author. The newest listings were of the morning's crowd, whom the phone knew. So it never asked again, the old joins came last of all, and the talk that rests on them waited on the phone's disk.

| Option | |
| --- | --- |
| Always ask | A thousand more reads of the server for each listing. Not built |
| **Ask again every 8 s, until a listing shows no new author** | Built, while 3,000 events or more are missing |

Three minutes after the doors opened, phones that held over 40,000 of the room's events had lacked up to 1,804 members. Now they lacked 45 at most, and most lacked none. That run's check passed. In the next, one phone that had come only a tenth of the way lacked two.

## A gateway that lacked six events

Three of eight gateways stayed two to six events short after the arrival, and said that they were catching up for three to four and a half minutes. The home server's counts showed the lack, but their streams stood by, and such a stream is not swept. [`ServerSweeps`](one-core.md#a-gateway-that-never-caught-up) heeded only eight or more.
It now also sweeps for fewer, once they have been missing for 10 s. In the next three runs, all gateways had every event within 30 s of the last arrival. In the last run, three took a minute.

## What is left

- **Two events can share a hint.** A crowd's joins are only named to a phone, by four bytes. One that holds another event with those bytes takes the join for held, until its next sweep of the room. We traced one such pair, on phones that had overheard the other event in a neighbour's backfill. They had mobile data, and so swept seldom. The last took over five minutes, and meanwhile said that it was up to date. Among 10,000 joins and 45,000 held events, a phone meets that one time in ten.
- **A few messages still take up to a minute** on a phone that is fetching a large room. Six and eight deliveries took over 10 s in the last two runs, and were not traced.
