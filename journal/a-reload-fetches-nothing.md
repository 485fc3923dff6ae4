# A reload fetches nothing that the browser has

## The problem

In Chromium at a gateway, a reload took 547 kB and an open directory 17 MB an hour. Three things caused that.

- The service worker fetched the whole app anew at each start, so that a thief's script with the true ETag could not outlive him ([M75](bugs/m75-thiefs-script-with-the-true-tag.md)). The page registers the worker under a new address at each start, so its installation asked for it all once more.
- Answers were compressed only from 128 KiB, and a page of history has less.
- The directory asked for the same 20 kB every 5 s.

## The app's files

| Option | Why not |
| --- | --- |
| Revalidate by ETag | A thief can give his file the true tag |
| Digests built into the worker | After an upgrade the old worker serves the old app once more |
| `integrity` attributes in the page | A browser enforces them over plain HTTP too, where it caches the page and its script apart. One renewal without the other would leave an app that does not open |
| A hash in each file's name | It proves nothing: a thief can serve any bytes under that name |
| **The page lists each file's SHA-256, and the worker fetches only the page anew** | Chosen |

A copy is served only if it has the digest that the fresh page gives. That is stricter than before, when a thief's script could run once more at the first start with the true host.
Two releases lie side by side in the cache, by their digests, and the page is replaced last. So a host that fails during an upgrade leaves the old copy whole.

A page that stays open now looks for a release every ten minutes ([KB13](bugs/kb13-old-app-opens-after-an-upgrade.md)).

## Answers

They are compressed from 1 KiB. A stock client's sync keeps the old bound, since there it would cost the processor once for each reader of each message.

## The history

After a reload, a page loaded each room back over the last 500 messages that were read, only to find those that had come late while it was closed. That is about 110 bytes a message with gzip, in every room.

| Option | Why not |
| --- | --- |
| Keep the timeline and the stream's token in the browser | A token holds at one host and in one run of it, and each erasure would have one more copy to reach |
| The host compares with her marks | It may lack the page's last marks, and the rule would exist twice |
| **The host gives the messages' names, as the marks have them** | Chosen: `GET /rooms/{room}/names`. The page loads only back to the first that it has not seen, and all if the host cannot say |

That alone changed nothing in the measured reload. The open room still loaded a page of 250 ahead of any scrolling, since a first sync's 50 rows were within its margin of 60. The margin is now 10 until the reader scrolls back.
What she has skipped, or has yet to read, is still loaded, since it is counted. Each room's last 50 events come with the first sync, though the browser has most of them.

## The directory

To ask only once would leave a room that is made meanwhile out of sight, and a push of changes would need a new part of the stream for a screen that is seldom open. So each wait is as long as all before it, which is ten requests in the first hour. While the node is catching up, it is 5 s as before.

## What it gained

Chromium at a gateway, in IP bytes down, with 1,000 rooms, 2,900 people and 50 messages a second. She is in the announcements and the busiest room. It is one run of each build, on a busy machine. The new one also has [the compact stream](../docs/compact-stream.md).

| | `7a7a5428` | Now |
| --- | --- | --- |
| A reload | 454 kB | 36 kB |
| The directory's first 15 s | 72 kB | 16 kB |
| To join and open the room | 125 kB | 52 kB |
| To open the app and sign in | 181 kB | 187 kB |

With the worker and the compression alone, a reload took 61 kB. With the names too, it took 51 to 67 in three runs, and the smaller margin made it 36. Each further room adds its last 50 events, so someone in several busy rooms is likely to need more than 50 kB.
