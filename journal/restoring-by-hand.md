# What a moderator is offered to restore

**The problem.** A server signs a `KEEP` for talk that it had before the act which withdrew it. Talk that met no server has no witness: in one run under faults on radios, that was all 15 messages that a demotion and a closed-room kick withdrew.
The rules let a moderator restore any entitled talk, even what was said long after the cut. So the client API must choose what to put before her.

| Option | Result |
| --- | --- |
| Offer all that a `KEEP` would restore | Whoever has just banned a spammer is asked to restore his flood, and one tap undoes a demotion's effect on all that followed it |
| Find the one act that withdraws each message, and compare times | A message can fall with its inviter, with a closing or with a lost grant, so this repeats the rules outside the engine |
| **Resolve the room without the acts that are ordered after the message, and offer it if it is then accepted** | Exact for every cause, and the servers ask the same question. It costs a resolution, so the answer is kept until a verdict changes |

The time is the author's own word, so a demoted user can backdate. That is why no node restores such talk by itself, and why the dialog says that a time can be false. In that run none of the messages said after a removal was offered.

Talk of someone who is still banned is not offered. After an unban a server restores it unasked, and with no server it is offered.

**Deletions.** A first version offered only what came before the act. A message whose author had deleted it afterwards would then have come back without its deletion. A deletion of an offered message is now offered too, whenever it was made, and the text is not shown.

**Telling the page.** Talk that arrives withdrawn is in no sync, since a flood must cost readers nothing. A count in every sync would make each sync of every room ask the question. So the page of a moderator, or of someone with a withdrawn message, asks every 5 s while that room is on the screen.

## The browser's check of the new forms

A cut now has two lists, and a tip in the wrong one keeps nothing. A hostile host could so have had a moderator sign a ban that names all she has seen, and keeps none of it.
An id does not tell talk from an act or from an old message, so the page notes which each was when it was shown, and checks each list by itself.
Requiring a link to be one of the browser's own logged events was considered and dropped: Chromium can lose IndexedDB and keep `localStorage`, and the device could then never post again.
