# The whole venue on one machine

## The questions for a large machine

1. **Where does the time go at 30,000 browsers,** once signatures are [checked ahead](checking-ahead.md), [the store's passes](store-passes.md) are cheap, and [members are fetched first](serving-the-past.md)?
2. **What gives first when the crowd does [what real pages do](an-honest-crowd.md)?**
3. **Do the simulated crowds keep their limits** with all of those changes together?

**Talk is quicker, and the node's thread has about a third less to do in calm. The arrival is no quicker: it gained at the home servers, and lost more at the gateways. With real pages, the goals are far from met.**

## The method

`scripts/venue-on-one-machine`, with seed 1, on a virtual machine of 32 cores. Three home servers and four gateways start with two million events. They have 15,000 browsers for each kind, and 24 empty phones. 6,000 people send 50 messages a second to 1,000 uneven rooms.
All processes share the cores, and no link is shaped. So the figures cannot be set beside [those of 32 machines](where-the-time-goes.md), which had 300 phones.

"Before" is `3ba2a561`, which has the first fixes of bugs and no work on speed. "After" is `39757518`. **Each is one run,** on the same machine, and both passed the check.

## The table

| Phase, in seconds | Limit | Before: half, last | After: half, last | Why the last were last |
| --- | --- | --- | --- | --- |
| The servers have started | 0.4 | 5, 6 | 7, 8 | |
| The shares of the crowd are reading | 14 | 44, 49 | 40, **62** | Afterwards, the three at the gateways |
| Phones have the keynote's members, from the talk's end | 10, which the check first waits | 12, 12 | 12, 12 | |

| The arrival afterwards, of one share of 5,000: half, 90%, last | At home | At gateways |
| --- | --- | --- |
| Signed in | 13, 17, 17 | 14, 17, 19 |
| In their rooms | 24, 27, 28 | 38, 46, 48 |
| Reading | 35, 38, 39 | 53, 57, 57 |

The arrival's limit is the time in which one core checks 30,000 enrolments and joins. The gateways lose their time in the joins, which is when the phones begin to fetch their rooms. Our guess is that the phones now get their members and their past sooner, and so take more of the gateways' thread just then. That was not measured.

| Milliseconds: typical, 90%, slowest 1% | | Home to home | Gateway to gateway | To phones |
| --- | --- | --- | --- | --- |
| Limit | | 10 | 10 | 20 |
| Calm, from 2 s after the arrival | Before | 19, 59, 314 | 34, 95, 282 | 68, 341, 517 |
| | After | 18, 46, 379 | 36, 97, 329 | 87, 304, **1,208** |
| 5,000 join one room | Before | 32, 82, 163 | 57, 162, 241 | 317, 615, 844 |
| | After | 19, 41, 77 | 36, 71, 135 | 81, 256, 414 |
| A home server and a gateway are killed | Before | 20, 953, 3,586 | 38, 951, 4,252 | 52, 1,113, 3,284 |
| | After | 18, 455, 2,498 | 36, 429, 3,671 | 43, 453, 2,508 |
| The home server starts again | Before | 19, 49, 86 | 37, 71, 161 | 52, 239, 664 |
| | After | 18, 39, 74 | 33, 48, 197 | 87, 292, 574 |
| 400 messages a second | Before | 78, 153, 228 | 120, 247, 366 | 241, 544, 1,052 |
| | After | 53, 98, 174 | 76, 137, 229 | 85, 425, 814 |

One request failed before and six afterwards, all when the two servers were killed.

| Per cent of a core for each server, before → after | The node's thread runs | It waits for a core | Other threads, with the kernel's sending | Compiler and collector |
| --- | --- | --- | --- | --- |
| Home, the arrival | 57 → 49 | 9 → 12 | 73 → 79 | 27 → 25 |
| Gateway, the arrival | 64 → 65 | 9 → 11 | 46 → 43 | 32 → 32 |
| Home, calm | 40 → 25 | 5 → 6 | 61 → 63 | 10 → 7 |
| Gateway, calm | 50 → 36 | 6 → 6 | 42 → 42 | 11 → 9 |
| Home, the joins | 63 → 39 | 14 → 12 | 73 → 75 | 11 → 9 |
| Gateway, the joins | 63 → 44 | 14 → 10 | 51 → 51 | 13 → 8 |
| Home, 400 a second | 52 → 42 | 25 → 25 | 112 → 118 | 11 → 11 |
| Gateway, 400 a second | 62 → 54 | 21 → 23 | 89 → 92 | 10 → 7 |

These are from `/proc/PID/task/*/schedstat`. For the rest of the time the node's thread sleeps, on the disk or for want of work, and the two were not told apart. What each change gains by itself is in its own entry, at a smaller size.

## Other runs, on other machines of that size

| Build | The last share is reading | The worst p99 in calm | When two are killed | |
| --- | --- | --- | --- | --- |
| `7b257e14` | 82 s | 1.8 s | 6.8 s | Passed |
| `3ba2a561` | 63 s | 1.1 s | 9.3 s | Passed, on the same machine as the row above |
| Members first, streams checked ahead and the cheaper passes | **99 s** | | | **Stopped after 420 s, before its shares had ended** |

So machines differ by more than the builds do. The last run is not traced. It kept 25 cores busy throughout, and its host held them back 14 to 30 times as long as in the other two. Its logs were not kept.

## The third day

One run with `--pages`, of that last build, which did not yet have [the fix for opening pages](bugs/li6-opening-pages-read-all-that-they-missed.md) and whose crowd did not ask for gzip. It passed the check.

| Stage | The p99, home to home | Requests that failed | The node's thread, at home |
| --- | --- | --- | --- |
| Calm, just after all pages have opened | **4.3 s** | 95 sends | 50% |
| 2,000 pages open in a minute, after a night | 0.8 s | 7 pages had no read marks | 82% |
| A ban from the venue, an erasure and a backup | **18.5 s** | 5,686, of which 5,189 were read marks | 73% |

An opening page had its first sync in 68 ms, but whole counts only after 11 s, and the slowest 1% after 48 s. The ban was answered after 12 s, and the backup took 113 s.

## What stands in the way

1. **The chores** stop talk for many seconds, where the goal is 250 ms ([li9](bugs/li9-a-venue-ban-stops-all-talk.md), [li4](bugs/li4-a-purge-copies-all-notes-into-memory.md)). This is the widest gap.
2. **A crowd that moves** signs in and has first syncs on the node's thread, so a killed server costs the others' talk 2.5 to 3.7 s, where the goal is 2.
3. **The gateways' thread serves phones' past during the arrival.** [Batch reads](serving-the-past.patch) took an event from 70 to 57 µs in one profile, and have not been through the gates.
4. **Fan-out costs more than the node's thread now,** at about 60% of a core for 5,000 browsers in calm. It was not profiled.
