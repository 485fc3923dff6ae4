# A talk's questions, polls and screen

## The problem

Every message counted as a question, so an insult with no votes went to the top of the projector. A poll could not be closed. With the default rooms, 56 of a real programme's 138 talks shared a list with another that ran at the same time. The projector needed someone's badge, and loaded the whole room into the browser to rank it.
No new kind of event and no new verdict was allowed.

## A chair's decisions

| Option | |
| --- | --- |
| A setting for each question | The rules would check the right, and a demotion's cut would keep earlier ones. But a setting weighs 64 times its bytes, about 12 kB, so an attendee's badge has some 430: under a day of chairing. Each would stay in the state that every phone and browser fetches |
| **A reaction** | About 2,200 for a badge. It goes through the outbox, follows its target, and any client can send one. The reader must check the right |

The reader first checked the *present* right, as Element does for a poll's end. So a demotion took a chair's marks and closings back, and an insult that she had set aside returned to the screen.

| Which of a former chair's marks count | |
| --- | --- |
| Those that cite levels which made her one | Talk cites no levels unless it needs them to post, and never cites a setting |
| Those that the demotion's cut keeps | It is exact. But a speaker's withdrawal has no cut, and neither a browser nor a phone with only a window can follow one |
| Those from within one of her terms | A browser would need every term |
| **Those that are ordered before the end of her last term** | One place in the order for each person. A speaker's is that of the setting that withdrew her, and the node adds the moderators' to the levels that it serves |

An honest act is ordered after all that its author saw, so a dismissal changes nothing that its author had seen. A modified client can date a mark back, but only for a question that is older than the dismissal, and any later mark overrides it. A ban ends all her marks.

**Deleting what is up** brought the one before it back. A deletion erases the text, and only the text says that it was a poll, and for which talk. A node that got only the stub can never know, so no rule of the reader's can be both exact and the same everywhere.
Taking any deleted message of a chair's for a poll would clear the screen when she deletes a typo, also in another hall's talk. So whoever puts something up marks the one before as answered: the app does, and a host does for a stock client. What is left is an item whose successor's chair had not seen it, as across a split.

A mark names the edit that the chair read, and a digest of the asker's name. Comparing order keys was the first idea, and fails twice: an edit from beyond a split can be ordered before the approval that never saw it, and a name has no place in the room's order at all.

## Who is a chair

| Option | |
| --- | --- |
| One setting in the announcements for each chair of a hall | It would follow the programme. But a phone without the programme would not count her closing, and moving a talk would reopen its polls |
| **A moderator of each room of the hall; a speaker by a setting in the talk's room** | A room's own events decide. One tap signs a join and new levels in each room. It does not follow a later change of the programme |

## Where it is counted

The node counts, in an index that reads a room once in slices of 512 events and then follows its changes. A list that was folded in the browser would have been live for nothing, and would have worked in encrypted rooms. But whoever scans the code at a track's fifth talk would load every vote since its first question, about 1.5 MB of JSON for each poll of 3,000.
The conversation still counts its own polls, since it holds their reactions anyway and a node cannot read a sealed one. So that rule alone is written twice, with one file of vectors.

A screen asks twice a second. Fifty screens make 100 small requests a second, which did not seem worth a second kind of stream, and the same request notices the clock and a dead host.

## Closing

A ballot is one reaction with all its choices, and the last replaces the others. The app used to change a vote by a deletion and a new reaction. With closings that would lose a vote: the deletion counts whenever it is made, and the new one may come after the close.

A closing carries the counts that its author saw. So "a late vote has changed this" is a function of the events, and every screen and the archive say it alike. Remembering what a screen had shown would differ with each screen's reload.

## Element

Giving every stock client MSC3381's types would have taken polls from nheko and from bots, which read them as text. Nothing in a request says what a client can draw, so the `User-Agent` decides. Hydrogen and Cinny run in browsers and draw none, so their logins are marked by the name that they give. Another such client shows no poll.
Element's own ids for answers would have cost up to 330 bytes in each poll's text. They are replaced by numbers, and matrix-js-sdk takes its poll from the copy that comes back.

## A hall votes

    ./harbor bench clients --gateway --clients 3000 --joins 3000 --votes --stock 0 --seconds 10 --warm-up 5 --rates 50 --seed 172

All 3,000 are on one gateway under HTTPS, sign their own votes, read the stream, and read the list at the app's pace. The generator and the gateway shared ten cores with other work, so the times are rough, and only the bytes are steady.

| Seed 71, one run each | Streams | Other rooms' p99 | The list, p50 | The screen |
| --- | --- | --- | --- | --- |
| First version, with an empty list read 11,000 times | 173 MB/s | 730 ms | 17 ms | 409 ms |
| A reaction has columns in the compact stream. The list has 60 questions, and waits in the queue for pages | 66 | 663 | 2,799 | 217 |
| It has a queue of its own, and a page counts a poll that it has loaded: 3,200 readings | 67 | 80 | 5 | 134 |

| The last version | Other rooms' p99 | The screen |
| --- | --- | --- |
| Seeds 172, 173, 174 | 348, 461, 93 ms | 198, 478, 168 ms |
| Three home servers, seed 176 | 854 | 669 |
| 2% and 5% are stock clients, seed 177 | 465, 747 | 303, 510 |
| **20% are stock clients,** seed 175 | **12,817** | **6,147** |

With 600 stock clients the gateway grew to 5 GiB and refused 76 sends. In a profile, four fifths of the node's thread read and counted their syncs one by one, so they had fallen off `PlainSync`. Votes that arrive out of order did that, and [it is mended](plain-syncs.md#a-hall-votes).
A fifth of that thread parsed the poll again for each ballot. Doing it once in a reading changed nothing that one run shows: 12.1 s and 7.0 s.
Each vote still goes to each member: 22 kB/s for every phone, and 540 Mbit/s for the hall. Sending a crowd's ballots only as counts would remove that, and the stream has no way to say so yet.

In one trial in Chromium, with 3,000 votes imported over ten seconds, a screen was right 0.9 s after the last. Two pages that were slowed four times were right within 1.8 s, and had no task over 135 ms.

## What failed

- **Moving a screen by fitness alone.** Two gateways lost each other while browsers could reach both. One noticed first, so its screen moved to the other, and stayed there while the chair closed the poll at the first. A screen at a lonely host now goes where the chair's last decision is.
- **A link with the room's id and 128 random bits.** It had 73 characters, and a hall's computer with no internet and no badge has no way to be sent one. A hall's link now has 16 digits. Its digest is public, so finding it takes about 2⁶³ hashes, for what is on a wall.
- **Taking the voter's own choices from the node's list.** Between the echo of one ballot and the next reading, a second tap forgot the first choice.
- **Counting in the page without those whom its user has blocked.** A poll then had another result for her, and stayed open if she had blocked its chair. Ballots and closings have no words, so they now pass an ignore list.
- **Taking a mark with no version to be for the first wording.** An asker wrote an insult and edited it into a question. A chair's plain 🆗 on that, as a stock client sends it, put the insult on the screen. A poll could hide behind an edit that was deleted later. Such a mark now approves nothing that was ever edited. The mark does not name the edit, so a host that lacked the edit was still deceived. The chair's own host now refuses to sign it. Adding the version for her would approve an edit that came after she had read the question.
- **A reaction that cannot be decrypted is shown as 🔒, which is also a closing.** So a node took one by a poll's author for the poll's end. By the same accident a blocked voter's sealed ballots did reach a browser, though the known issues said otherwise. Each now has a rule of its own, and a test.
