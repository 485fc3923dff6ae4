# What staff can do in the app

The aim was to add no kind of event. None of the alternatives below was built, so there are no numbers to compare.

**Names.** Anyone could take an organiser's name, and the app compared names only among the members that it had loaded. The node now compares them across the venue, and puts the badge's number
into `displayname`, so stock clients gain too. That replaced two tables of look-alike letters, in Java and TypeScript, with one. ICU's spoof checker is many megabytes, so the table is short,
and any name that mixes alphabets is numbered.

**Pins.** Matrix keeps all of a room's pins in one state event, so of two pins made across a split one is lost. Here each pin is a setting of its own. The price is that stock clients do not see pins.
An urgent announcement is a message and a pin, so editing, deleting and exporting it need nothing new. A setting that held the text would have been one event fewer, but stock clients would have missed it.

**A ban from the whole venue.**
- A ban and redactions in every room: hundreds of events, no power in an attendee's own room, and nothing against what the organiser has not seen.
- A revocation signed on the phone: that needs the venue's key there.
- **Chosen:** one `BAN` in the venue's own room. It has the effect on verdicts that an overdraft already had, which covers a user's events and rooms.

Organisers cannot ban each other, so bans need no order. Unlike an overdraft, a ban can fall, when the organiser's badge is revoked. So it does not stop a node from storing the user's events,
and each open room is read again when one falls.

**Slow mode and archiving** are settings that the sender's own node observes. A rule for verdicts would rest on the sender's clock, which a spammer chooses. Archiving by power levels
would be a demotion, and withdraw what was said in good faith across a split. A modified node can ignore both settings, and is then dealt with by a ban.
