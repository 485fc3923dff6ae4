# Reports

There was no way to tell the staff of a threat.

## The carrier

| Option | Outcome |
| --- | --- |
| A table on the home server | Needs the internet, and the server reads it |
| One sealed room of the staff, with a new kind of event that outsiders may put there | Hides who reports to whom no better, since the sender is in the clear. It needs a rule, a key that all staff share, and a route for answers |
| **A sealed room for each report** | No new rule, item or store. Invitations are already routed, marks say how far it has come, and the staff can answer |

It costs a creation, a name, an invitation for each organiser and a key share. The price is that anyone who runs a node can see that a badge has filed a report, though not about whom.

Open, taken and done are sealed messages, and not a setting, which every carrier could read.

## Evidence from a private room

Quoted text proves nothing. The signed ciphertext does, with a key.

| What is disclosed | Outcome |
| --- | --- |
| The epoch's key for posts, as there was one | Opens everything that anyone wrote under that epoch, since every server has the ciphertext |
| The two keys that AES-GCM-SIV derives for a nonce | Changes no format, but a reporter could choose both: try keys until a short message decrypts as she likes, and then solve for the key of the tag |
| **A key for each post, expanded from the epoch's secret and the nonce** | One HMAC more for each post, and no more bytes. Another key that fits someone else's ciphertext takes 2¹²⁸ tries |

The evidence has the author's enrolment too, so an organiser's phone can check it without holding the room. The app checks it, and no node does, since a browser's host must not see it.

A harasser's first move is to edit or delete. So a report has the original with its edits, and a member of a sealed room can report a deleted message for the day that it is still on the disk.

## What is weak

An organiser's device that was not known when a report was written reads it only after a grant or a colleague's "Share again". If the only organiser signs out, her old reports are lost to her, as all her private talk is.
