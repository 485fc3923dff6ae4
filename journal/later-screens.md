# The rarer screens are fetched later

## The problem

All that the app could load came to 149,917 bytes, against a limit of 150,000 that is promised for its first screen. Any further feature would have broken that.

## The options

| Option | Result |
| --- | --- |
| Minify harder | Terser, the shortening of private names and Zopfli are in use already |
| Stop counting the QR reader, which is 15.6 kB | A first visit without a link needs it |
| Fetch each screen when it is opened | By then the host may be gone, and the app must work with none |
| **One second file, fetched as soon as the first screen is drawn** | Chosen |

| Compressed | Before | After |
| --- | --- | --- |
| `chat.js` | 127,095 | 108,403 |
| To sign in, read and write | 149,917 | 131,225 |
| The later screens | | 20,441 |

The split costs 1.7 kB in all. It saves a first visit no bytes, but only moves 19 kB behind the first screen.

## What had to be right

- **No page may run the halves of two releases.** They refer to each other by minified names. So the second file is named by a hash of both, and another release's is 404. That also lets a browser keep it for a year over plain HTTP, where there is no service worker.
- **esbuild makes three files** of two entries: one each, and one that they share. The later screens import the app's entry, so all of the app is in the shared one, which is `chat.js`. The empty third is dropped.
- **esbuild splits by whole files.** A small function that the first screen takes from a later screen's file brings all of that file back. `ReportsLink` and `mayBanFromVenue` have their own files for that reason.
- **A browser remembers a failed import,** so each further try has another query.

## The second move

With eight languages the first download was back at 147,619 bytes. A message's menu, the forms for a file and for an urgent announcement, the list of who can read, the offer to restore and the programme's screens then went to the second file. That left 141,978 bytes, and 29,880 for the later screens with their words.
The app opens on the programme, but the second file is fetched while its user is still signing in.
