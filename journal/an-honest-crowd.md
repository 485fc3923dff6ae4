# The load test's crowd does what pages do

## The problem

The crowd of `bench venue` only followed, talked and joined. An outside test found that what it left out was what stopped servers: read marks, pages that open in the morning, an erasure, a backup and a ban from the venue. [The manual](../docs/load-test.md#the-third-day) has the new keys. A plan without them draws the same timetable and the same stores as before.

## How a page is played

| Option | Verdict |
| --- | --- |
| Real Chromiums | A process for each, so a few hundred on a large machine at a guess |
| The app's model in Node.js | Exact, but it keeps up to 4,000 events of each room, and the crowd's checks would be written twice |
| Replay a recorded page | Each request depends on the last answer |
| **A small model of the app's decisions, which a test compares with Chromium** | Chosen. `AppPage` keeps a few keys and counts for each room |

`AppPageIT` gives Chromium and the model the same user and the same host. The paths of all requests at an opening, of the page and then of a room, must be the same, and so must the path and body of an upload of marks. It does not compare the times of uploads, the marks of a jump over unread messages, or those of late ones. Those follow the app's source.

## What the comparison showed

- A page that opens loaded all that it had missed, up to 4,000 events of each room, though its count stops at 99. The outside test's script had left those requests out. [That is fixed](bugs/li6-opening-pages-read-all-that-they-missed.md).
- The first model did not ask for gzip, as Chromium does for every answer. The test compares no headers, and reading the server showed it.
- With the crowd's joins made at the arrival, thousands of them lay at the end of each room, and every page loaded back through them. So `fill` stores the joins, dated three days ago.
- A device that was stored with an encryption key, and signed in without, was a second device. Each person's marks would then have gone to the home server at once, and not after five minutes.

## What is not played

Each browser is in one session's room, and not in five. Private rooms have no talk. Those who are banned or erased have stored talk and a record, but no open page. No page is hidden, so all streams have a heartbeat each second.
