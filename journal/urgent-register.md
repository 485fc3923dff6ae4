# An urgent announcement is one register

## The problem

An announcement was a set of pins and unpins. A correction was three events: a message, its urgent pin, and the unpinning of the wording before. The node then searched the later unpinnings for a rival, within 64 events and 32 corrections, and the app asked it for the result.
Trying the app as two organisers showed four wrong answers.

| | Steps | What happened |
| --- | --- | --- |
| 1 | Corrected in a hall that is cut off, and ended later in the other | The correction was a red banner everywhere after the heal |
| 2 | Corrected in both halls, and ended after the heal | The losing wording stayed the room's pin, with no mark |
| 3 | Corrected by two organisers at once | It ended, though nobody had ended it |
| 4 | Ended while another organiser had the form open | Sending raised it again, with no word of that |

The first three have one cause: the wordings had a key each, so no order of writes decided between them.

## The options

| Option | Events in a correction | Why not |
| --- | --- | --- |
| Mend the search for rivals | 3 | Four earlier mends had each bred another case |
| A correction is an edit | 1 | Only a message's author can edit it |
| A setting `corrects.ID` beside the pins | 3 | The value is still spread over keys, and a phone whose page has only the winning settings needs them all |
| `pin.FIRST` = `$ID` alone | 2 | That value is documented to unpin, so stored announcements would come back. A moderator may write it |
| **`pin.FIRST` = `urgent $ID`** | **2** | Chosen. The room's own rule for settings is then the register |

The new value speaks for the venue, as `urgent` does, so only an organiser's is accepted. It names a message and holds no text, so a wording in several languages needs no change here.

## Stored announcements

Those have their writes under several keys, and the link of a correction that lost is no longer in the state. So `PinRegister` folds *all* accepted pins: links join messages into one register, and then the last write wins. The app has the same fold, and both pass `docs/urgent-vectors.json`.
A page folds what it has loaded. That is exact when all of a register's wordings are loaded, since a pin comes after the messages that it names. So a correction now costs no request from any page, where each page used to ask `/urgent` whenever the room had ever had one.

One stored case reads differently: a replaced wording that was made urgent again through the API ran beside its correction, and now takes its place.

## What failed

- Treating every pin of a wording as a write. An organiser who pinned a replaced wording as a plain message would have ended the alarm. Such a pin now changes nothing.
- Ending by the key of the wording in force. A phone that holds only the winning settings cannot tell that a loser's key belongs to the register. The app writes to the first message's key, and the node takes either.
- Counting a correction whose message has not come. An act does not wait for talk, so the banner went until it had. It now keeps its old words.
- Keeping the first end that a page had met. The property test of the page found it at once: ended in one hall, corrected in the other, ended again in the first, and the page moves. It now keeps the last.

## Who can end one

Only an organiser can raise or correct an alarm, and the manual says that she ends it. But an end is a plain unpinning, which a moderator of the announcements may write, and the app offered it to him. He could also delete the words.

| Option | Why not |
| --- | --- |
| The room's rules reject it | An unpinning's verdict would depend on another setting's value |
| The fold ignores a write that is no organiser's | Alarms that a moderator has ended would come back at the upgrade. And his write still wins the key, so a phone that holds only the winning settings would lose the alarm |
| **No node signs or drafts it for him** | Chosen, in `SpecialRooms`. That also keeps third persons out of direct conversations and reports |

A moderator with a modified client can still end one. So can one whose host has not yet heard that the message is urgent.

## Not done

A push and an Android notification are still tagged by the wording. So a correction sends the new words and takes the old ones back, in two pushes, where one with the register's tag would do.

## Tests

`UrgentRegisterTest` has two organisers under random corrections in both forms, ends, splits and restarts. `urgent.test.ts` has a page that moves between split hosts. `UrgentIT` has the second and fourth rows in a browser.
