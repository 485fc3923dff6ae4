# One place decides whose words and names are shown

## The problem

Trying the app as a new user would found six faults with one cause. Each screen had its own check of who is blocked, or none, and no screen knew who is banned from the venue or erased.

- The archive printed the name on the ticket of a banned person who had written under another. The ban revokes his profile, and a name falls back to the badge's.
- His name stayed in withdrawn lines, quotes, report cards, the blocked list and the Invite dialog.
- A room that the user had left kept an erased person's words until a reload, since no sync tells of such a room.
- Someone who was blocked could still write to her, as the topic and the name of their direct conversation.
- A banned creator's room was "Unnamed room", and his direct conversations took messages that nobody would read.

## On the node

`People.nameOf` gives "Banned person", as it gave "Erased person" already. The API, push, the archive and the export all read that one method.
It must stay null for a badge of which the node holds no enrolment. The first version did not, and `ReplacementBadgeTest`, which takes a name to mean that the node knows the badge, failed.

## Telling the page

| Option | Result |
| --- | --- |
| Each screen asks `/profile` again | That is what three screens did, each at its own moment. Nothing tells them when |
| Send the member's event again in every room, past ones too | It needs the node to track who has ever seen whom. It misses search results, report cards and the blocked list, which belong to no room |
| A field of every sync | A stream gets a sync of its own for each message that its user sends, so the list would be repeated. It needs a position in the feed too, in all three ways of answering a sync |
| **A line of the stream** | Chosen. It is encoded once for all streams, and sent to each when it opens and when the list changes. An entry is about 85 bytes, and a venue without any sends nothing |

The line comes before the first sync, so nothing is drawn unscreened.

It is keyed by the act, and not by the user. A host that lacks a ban must not bring the name back, so the page keeps the union of all that it was told. But a stolen organiser's bans can be undone, so it asks a host about each act that the host does not list.
`/held` was not enough for that: a ban can reach the host between the list and the question, and would then be taken for undone. `/removals/{act}` answers both parts at once.

## In the page

`Screening` has the table of what is hidden for whom. `Room` passes every event through it, and `Roll` and `RoomState` every name.

- **A blocked person's name** is his words too, since he can change it at will. It shows only in lists of people, where she looks him up to unblock or report him.
- **A room of many keeps a name that he gave it.** Otherwise to block the person who made a room would leave her with "Unnamed room", while everyone else calls it by its name. To keep the last name from before the block would differ between her devices.
- **A banned creator's room** is "Room with Ana, Ben", as Matrix clients call a room without a name. The first version gave only the names, and a screenshot showed a public room that was called just like an organiser.
- **A direct conversation with someone who is gone** says that nobody reads it, as one does whose other member has left. The first version also took the composer away, and with it the only way to test that such a person gets no key at a gateway that has not heard of the ban.
- **A report's evidence** is not screened. It is there to outlast its author.

**Unwitnessed talk** goes the same way. A flag on the message would have needed a check in each of the eight places that show a message's words, which is the fault that this entry is about. So such a message has an empty `text`, and its words are in `folded`, which only the conversation reads.

## A badge's link in the browser's history

A page cannot take an address out of the history. To refuse a link after a sign-out would also refuse its owner, whose camera opens just that link. So both ways of leaving warn of it.

## What checks it

`ScreeningIT` leaves a person's name and words wherever he can, then blocks, bans or erases him, and searches the markup of each screen of a page that is never reloaded. `RemovalsTest` has two organisers act at random across splits, restarts and a theft, and compares each host's answers with the acts that it holds. `screening.test.ts` does the same for a page that moves and reloads.

## A name that stayed

The audit then found that 15 of 21 nodes still gave a banned person's name in a member event, and that only nodes which had restarted said "Banned person". `Names` renewed a name when a profile was withdrawn, and she had never chosen one. Every person in the property test had. `Names` now compares the set of the banned after each group.
