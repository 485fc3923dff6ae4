# The manual, and a walk through it

**The problem.** The documents had grown to 87,000 words, with 37 pages in `docs/`. Each feature had brought a page that mixed its use, its operation and its wire format. An organiser needed eight pages, and an attendee had none: the README sent her to a table of source folders.

| Option | |
| --- | --- |
| A page for each feature, and a better index | Easy for whoever adds a feature. But the pages had begun to contradict each other, since nobody reread the neighbours |
| One manual of 12,000 words, and nothing else | It loses the formats and limits that a second implementation or a change needs |
| **Three guides by reader, with the references behind them** | Each feature is split three ways: into a guide, the client API and, where it has one, its wire format |

## The walk

A model that had read no source followed the guides as they then were, from a release outside the checkout. It used real processes on loopback, and Chromium at 390 by 780 pixels.
It made a venue from an export in pretix's form and a programme, and ran two home servers, a gateway, a desk and an office. It signed in, talked, sent a picture and a direct message, made a walk-in's badge, reported and erased a person, replaced a badge, backed up, restored, archived and ended the event. Then it upgraded a running venue from `97b06091`, with a page open.

Not walked: HTTPS with real names, `check-network`, systemd, PostgreSQL, Android and iPhones. Each step gave the right result in the end, and no message was lost.

| Stumble | What was done |
| --- | --- |
| **After the upgrade the open page could not send, and one reload did not help.** Chromium revalidates only the page, and takes the script from its cache, which the app renews as it starts. The old script refuses the new drafts, and says only "Still trying". After the second reload both waiting messages left | It is a step of the upgrade, and a known issue. A hash in the script's address would save one reload. But over plain HTTP that cache is what opens the app with no host, and the old release would then renew the page without its script |
| For its first seconds, a gateway's status page said "All is well" and "1 of 3", and called a healthy gateway unheard. Reports come down only once a page is open | The guide says so |
| The trial on one laptop was the last paragraph of step 4, and left out `HARBOR=`. So did Android's first trial | It opens the guide, as commands |
| A second server on one machine needs its own ports, and nothing said so | The guide says so |
| Taking an erased person off the list stopped `venue make`, since he was still among a room's `moderators`. The error was clear | The guide says so |
| His name stayed in the register, and as a speaker in every `venue.events` | Both are listed among what cannot be erased |
| The organiser's guide never mentioned reports, erasure or how to end the event, and said that databases keep what was deleted | It has them, and a section on data protection |
| Other pages said that there is no push, that stock clients cannot send files, that every node holds the whole history, and that `-Psummit` runs the Summits | Corrected |
| Nothing said how large a machine to bring | The operator's guide opens with that |
| PostgreSQL's backup left out `data/files`, and the alarm for a full disk came at 100 MB, though files stop at 512 | Corrected |

## The known issues, measured again

Many entries on delay and traffic dated from an earlier design of sync. Their tests were run just before `6d8d9493`, with the marks of expected failure taken off.

| Bug | Then | Now |
| --- | --- | --- |
| K11, K12, N57, Y85, Y90, and P9 in the simulator | Expected to fail | They pass, and had lost their marks already. Y85's and Y90's tests now use rooms that a phone wants, since it is no longer sent the others |
| K20: losses in runs of eight | 3.3 to 10 times the messages' bytes | 4.96, against 3 |
| Y102: a wide hall | 3.3 to 4.4 times | 4.52 |
| P10: one message in 5 s on Wi-Fi | | 7.22 times |
| K21: the p90 over eight cells, and over ten | 13 s over eight | 13.7 and 15.3 s, against 10 |
| Y60: a phone that leaves its hub | A minute | 34 s, against 20 |
| K9: a silent floor with walkers | | 933 and 1,015 bytes a second, against 840 |
| K9: a backlog on a thin channel | 741 s | Unfinished at 803 s |
| K27: a new phone, with losses in runs | | The first run that misses takes 23 s, against 20 |
| Ten times a link's capacity | | The worst stretch delivers 37% of the best, against 50 |

Each is one run, and stops at its first seed that fails. P9 on real processes and Y75's 64 seeds were not run again.
