# Do what Matrix says, or refuse

## The problem
The tests held each response against the specification's schemas, which check a shape and not a meaning. So Harbor answered 200 to the kick of a stranger,
to a filter that it did not apply and to a request for a space. Element Web stopped at "Syncing…", for want of `keys/query`.
What still differs is in [one table](../docs/client-api.md#where-harbor-differs-from-matrix). The options below were weighed on paper, unless a figure is given.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where is the kick of a stranger refused? | In the API, against the present state (`StateChanges`). A node that is catching up says "try again" | In the room's rules: they must accept the kick of someone who had left on the far side of a split |
| Where do filters live? | In their ids | In the store: a filter would be lost with the disk, be unknown at the next gateway, and need a quota |
| What place is a sync token? | Before the earliest event since, or after the latest event before it, whichever leaves out nothing that was asked for | One place for both directions: a late event would be skipped in one of them |
| What did a state event replace? | The event that it cites, which is the same on every node. Settings cite none, so for them it is the one before in the order | Replaying the room's state for each event |
| How are unread events counted? | A tally for each user and room follows the feed, and is made anew only after a receipt, a redaction, a withdrawal or an own event. The app, which counts for itself, pays nothing | Reading back to the receipt in every sync: a busy room would cost each reader hundreds of events for each message |
| How are patterns matched? | Shift-and, in linear time, checked against regular expressions on 20,000 random cases | Regular expressions: `*a*a*a*a*b` on a long message would stop the node's thread |
| Where are threads indexed? | In memory for each room that is read, from one query of an index that the store has already | A query for each message on a page; a scan of the room at its first reading |
| History visibility other than `shared` | Refused | Accepted and ignored, as before: that is a false promise of privacy |
| A request for encryption | Refused, in words that say what to do | Making the room without it. Element reads a server's wish for no encryption from `https://SERVER_NAME/.well-known`, and `harbor` is no host name |

## What it costs
`harbor bench clients --gateway --clients 750 --rooms 1 --rates 10 --java-options=-Xmx256m`, before this work (`fa79902`) and after it, on a busy machine.
The later build has version 2 of the events too. The mixed rows are two runs each, and the others one.

| Clients | Cores used | Peak memory | All first syncs |
| --- | --- | --- | --- |
| Only the app | 0.38, then 0.36 | 199, then 204 MiB | 1.2, then 1.4 s |
| A fifth are stock clients | 0.37, then 0.47 | 202, then 213 MiB | 0.6, then 1.2 s |
| Only stock clients | 0.49, then 0.55 | 189, then 217 MiB | 0.9, then 1.9 s |

With the mixed crowd a message's p99 was 206 and 207 ms before, and 202 and 217 ms after. So **stock clients cost more than they did**, now that they have push rules and counts.
At first the mixed crowd took 0.49 and 0.57 cores. A profile showed each sync parsing its filter, and each reader's count building the same JSON; both are now done once.

## Blocking and reporting
Blocking in the app is Matrix's ignore list. Hosts share no account data, so the browser keeps the list too, and brings it to each host; the later copy wins.
Reporting is not built. Every event reaches every phone in plain text, so a report would reach the person whom it is about. It needs sealed events first.

## Wrong guesses
- *Each change of state can wait for the user's last.* A browser that holds its own key may never sign the draft that it was given, and then blocked that user for good. Nothing waits for such a change now.
- *The specification's order of push rules suits Harbor.* It looks for mentions before it silences edits, relying on an edit's own `m.mentions`. Harbor carries none, so each edit highlighted again.
- *Whoever was a member may read up to the departure.* That showed a banned user the list of members, which a test forbids on purpose. Bans stay the exception.
