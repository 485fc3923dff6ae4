# Making the app say only what is so

A review in Chromium against real processes found a dozen screens that said something false. They came from four guesses in the model. Nothing here was chosen for speed, so the numbers are bytes and requests.

## Mentions were matches of text
Each reader looked for its own present name. So a rename or a namesake lost a mention, "@Ravi Menon" alerted Ravi, and a reply counted only while its target was loaded.

| Option | Cost | Outcome |
| --- | --- | --- |
| A better pattern at the reader | Nothing on the wire | Cannot survive a rename, and every reader needs every name to rule out a longer one |
| The host turns names into ids | The browser would sign what it did not ask for | Rejected |
| The composer does, as Send is pressed | It must wait for the members while the text is in no store, or guess | A page that is closed in that moment loses the text |
| **The outbox does, as it sends** | 6 bytes for one low id, in a field that the format had already; 3 s at most if the members do not come | Chosen. It also serves what was written with no host |

A reply lists no id. An event's id ends in its author's number, so the reader knows whom it answers with no byte and no request, for old events too. Beyond 65,536 badges that can be wrong while the target is not loaded.
The text is still read where there are no ids: edits, old events and plain clients. That rule exists twice, in TypeScript and for Android's notifications, with the same cases in both tests.

Counting stopped where loading did. Loading everything would cost about 30 MB for 20,000 messages. `/mentions` has the node read 1,000 events a request and send only candidates, and the browser remembers how far it has asked, so a restart of a gateway does not have each guest search again.

## One marker said what was read
Seeing any message marked all before it as read. Adding the skipped ones to the list of late ids would not work for what is not loaded, and that list holds 500.
What is unseen is now a list of stretches of the order, the last one open. Seeing subtracts, two tabs intersect, and another browser is told only where the first stretch begins. A room that was never opened starts at the last message before the user's join. Starting at the join itself failed: where the others' clocks were behind, their next messages were called late.
Looking at the screen only after 150 ms of rest would leave shreds unread behind a fast scroll, so each scroll event counts.

## An urgent announcement was its id
A dismissal now holds for a wording and a pin. Remembering each dismissed wording would be wrong: NORTH, SOUTH and NORTH again must alert three times.
For those who have left the room there were three ways. Forbidding it does not help those who left already, or with another client. Joining again unasked overrules the user and a moderator. So they ask the node every 5 s, and members, who are nearly everyone, still pay nothing beyond their sync.

## Marks were guessed anywhere
Strict boundaries mend `build/*/tmp/*`, `__init__` and `count(*), max(*)`. No rule mends `ls *test*`, so italics keep their stars. At first backticks and underscores still went, to spare each formatted message for the sake of a rare ``echo `date` `` or `_id_`. But someone who types such a command from the screen runs another, and a visible mark harms nobody. So all single marks now stay, which also removed a case from the code. Only the doubled stars of bold and the fences of blocks go. *Copy text* always gives the original.

## Smaller choices
- An invitation from someone who is banned from the venue stays valid in the rules, since guests depend on it. Only the invitee's view shows it as left.
- The app refuses to invite a server's badge or an unknown one, and the API does not: a node's own user may chat with a stock client, and a script may invite someone whose enrolment is still on its way.
