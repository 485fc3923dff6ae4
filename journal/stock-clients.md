# Stock clients: late messages, and messages that have not left

## The problem
Matrix has no way to move an event, and no way to say "stored, but not sent on". A stock client showed a late message at the bottom for ever,
kept a withdrawn one, and ticked a message that had gone nowhere. The specification does not say what a client does with a `limited` timeline
of events that it knows. So we asked the clients.

`cli/src/test/clients/trials.js` is a stand-in server. A client holds 14 messages, and is given one shape of sync. The script prints what the client
then shows, live and after scrolling to the top. nheko was tried by hand against real nodes, with only some of the shapes.

## A late message
It belongs second of 15. For nio, "shown" is what its callbacks were given; its `/messages` is always right.

| The sync | matrix-js-sdk | Hydrogen | nio |
| --- | --- | --- | --- |
| Append it | At the bottom | At the bottom | At the bottom |
| `limited`, with the last 2 | **Never shown** | **Never shown** | **Never shown** |
| `limited`, back to the late one | **Never shown** | At the bottom | At the bottom |
| Leave the room and join again | **Never shown** | **Never shown** | **Never shown** |
| `limited`, empty or with one new event | In place | **Never shown** | **Never shown** |
| Redact the 13 after it, and repeat them under new ids | In place, under 13 tombstones | The same | The same, and 13 heard twice |
| **Append it, then `limited` and empty** | In place | At the bottom | At the bottom |

The last is chosen: it loses the message in no client, and mends the order in each that can. Repeating under new ids is the only shape that orders
Hydrogen. But it costs two events for each later message, a bot acts twice, and a reply would name an id that no other node knows.

A reading loses the reader's place, so it waits for 3 s of quiet (30 s at most), and readings are 30 s apart. Those times are judgement, not measured.
What is owed rides in the sync token. So the node keeps nothing for a client, and a lost response loses nothing.

## A message that has not left

| The sync | matrix-js-sdk, Hydrogen and nio alike |
| --- | --- |
| A notice, redacted later | Leaves a tombstone for each message |
| An edit, and one back | Two more lines in the raw timeline, and Hydrogen shows both |
| A read receipt when it has left | Nothing on the message. And no warning is the wrong default |
| **A reaction, redacted later** | On the message itself, and gone without a trace |

Two more were ruled out on paper. Failing the `send` would have the user type it again, and both would arrive. Holding the response until the message has left would
block the client's queue, and hide that the message is safe on disk.

## Wrong guesses
- *A `limited` timeline makes a client read again.* That was the design until now. matrix-js-sdk takes one that holds a known event as going on from it, and drops all before
  that event. Hydrogen fills a gap only back to the first event that it knows. Both lost the late message for good. So a stock client's timeline is now limited only past 1,000 changes,
  whatever its filter says. Beyond that, or after a restart of the node, Hydrogen and nio can still miss a message that belongs before those they hold.
- *One shape suits all.* Given a limited timeline with nothing to show, nheko emptied the room and fetched nothing. It does replace its timeline with a full one, which
  matrix-js-sdk would ignore. So nheko is told apart by its `User-Agent`, the only such case.
- *The mark can come with its message.* Hydrogen then does not show it. The trials missed that, and the test against real nodes found it. The mark now comes in the next sync, and the trials have the case.
- *The two workarounds are independent.* After a reading, matrix-js-sdk keeps the reaction but can no longer redact it. So a reading waits until nothing of one's own is unsent.
- *The last page needs no `end`.* The specification agrees, but nheko throws such a page away, and the start of the room with it. Whoever scrolls back now gets an empty last page.
- *A client does without keys.* Hydrogen does not finish a login until `keys/upload` succeeds. The keys are counted and dropped.

## Who gets the workarounds
Whoever does not say `chat.harbor.extensions=true`, since a stock client cannot say anything. The app, the lab and the audit say it.

## The specification
The tests hold every response against the schemas, which were read from beside the checkout, and so were skipped in silence anywhere else. The 71 files
that Harbor's endpoints need (347 kB, of 1.8 MB) are now in `matrix/src/test/matrix-spec`. One test calls every endpoint of the specification under `r0` and `v3`, and
expects a valid answer or `M_UNRECOGNIZED`.

## After a gap, the reading comes first
[The audit](../audit/README.md) found that after a restart matrix-js-sdk lacked a late message for up to 40 s, in four runs of five. The first sync was the end of the room, `limited`.
The library went on from the last event that it knew there, and the reading that mended this waited for quiet like any other.

| Option | Why not |
| --- | --- |
| The same, with the reading straight after | Kept for a client that holds a mark. Otherwise it still shows new messages without the late ones for a moment |
| Only a reading | A bot never hears what came while it was away |
| The last 256 events, not `limited` | A client that holds only the last 20 appends old ones, and Hydrogen keeps them there |
| A token that names a place on the disk | Exact after a restart, but no help after a lost disk, and PostgreSQL has no order of rows |
| **A reading, and then the end of the room in a sync with no other news of it** | Chosen. It costs one more sync |

These were weighed on paper; only the first and the last were built. A mark that is held through a reading can never be taken off, so the token says in which rooms the client holds one (`RoomTag`).
There the old way stays, and the message is missing until the mark is off. Of the audit's 15 cases, the client held a mark in that room in three.
A join that only came back to an empty disk was taken for a new one, and got no reading at all. Now only a join that this disk signed counts as new.

That design still waited for things that might never come, and lost late messages for the clients that never read again. The store now numbers its arrivals,
and a gap is followed by all that arrived since the token: see [the bug](bugs/h9-bot-misses-a-late-message.md).

## A reading only where the order needs one
Two fixes had each made a new fault in matrix-js-sdk. Since [M89](bugs/m89-sdk-ignores-a-second-edit.md), any deleted edit caused a reading, and a reading that
overtook the SDK's `scrollback` left the ten newest messages off the screen for good. Since [M92](bugs/m92-sdk-misses-the-state-of-a-gap.md)'s review, state was
repeated only after a reading, so a client that scrolled to a late ban before its sync arrived kept the old state. We read the SDK's source this time, and did not only try shapes.

**Edits.** The SDK's `Relations` keeps the first copy of a message as its target, and its event mapper applies a bundled edit to whichever copy is in a timeline now.

| Option | Outcome |
| --- | --- |
| A reading | What was there. It loses the reader's place, and is an occasion for the race and for [M88](bugs/m88-sdk-keeps-a-deleted-reaction.md) |
| A made-up edit in the timeline | On paper: plain Matrix, but after any gap it goes to the old copy, like a real one |
| The message once more in the timeline | On paper: a bot hears it twice, and a client that lacks it puts it at the bottom |
| The message as an ephemeral event | On paper: the mapper sees it, but `ClientEvent.Event` then gives a bot the message again |
| **The message bundled inside an ephemeral event of our own type, in the next sync** | Chosen. No reading follows an edit, and the token's flag for "has read again" is gone |

It must be the next sync, since the SDK maps ephemeral events before it applies the timeline, whose redaction would undo the effect. It rests on how the SDK's mapper works, and not on the
specification, which only has clients ignore the event. `SdkRacesIT.editsComeAndGoWithoutAReading` will tell if a newer SDK changes that.

**The race** remains for the readings that the order does need. The SDK adds the overtaken page to the emptied timeline, and overwrites the reading's token with that page's.

| Option | Outcome |
| --- | --- |
| Put a reading off while the client scrolls | On paper: the node cannot know when a page has arrived, and a request can cross the reading |
| Give every reading twice | On paper: every reader loses their place twice |
| **Repeat a reading if the client scrolled from elsewhere within a minute before it, or after it, and has not asked for its token** | Chosen (`ScrollRaces`). An unharmed client asks for that token first, and a harmed one never does |

The newest messages are then missing for about 30 s, and not for good. That is the one thing that a node remembers of a stock client, for 4,096 clients at most, and only in memory.

**Late state** is repeated in `state` if any other event of the room comes after it, even a withdrawn one: a late ban often withdraws just the messages from which the client scrolls.
State that comes in order is still given once, so a bot greets once. Matrix's `state_after` would end these cases for the clients that ask for it, but not for the others.

**The adapter** was 840 lines that passed flags through a string. It is now `SyncToken`, parsed once, and the steps `Readings`, `Gaps`, `UnsentMarks`, `Withdrawals`, `Restatements` and `Edits`. Tokens have the same text as before.
