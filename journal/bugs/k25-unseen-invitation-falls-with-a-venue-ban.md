# K25. A ban from the venue withdraws the talk of a guest whose invitation the organiser had not seen

- **Status:** fixed
- **Found by:** a review of the faults that the documents admitted
- **Test:** `KeepTest.aGuestsTalkOutlastsTheBanOfWhoeverInvitedHer`
- **Cost:** none

**How it showed.** It is what [K5](k5-p3-r6-venue-ban-erases-bystanders.md) left. Across a split, Ben invites Cy, who joins and posts. Ana bans Ben from the venue, and Cy's post is withdrawn.

**Cause.** The ban keeps the invitations that its cut names, and Cy's join rests on one that it does not.

**Why no fix exists.** Let Ben see the ban first, and sign the same invitation, with the same parents and clock, for an accomplice, who signs the same join and post. The events are the same bytes in both stories, and nodes that hold the same events must show the same room. So a rule shows the post in both or in neither. In both, a banned user could let anyone speak in his closed rooms for ever, though the events of banned members must be rejected. [P2](p2-kick-drops-earlier-messages.md) has the same limit.

**Review.** The argument was read by someone who did not write it, and no gap was found.

**Since version 3 of the rules** [a server restores](../restoring-talk.md) the guest's talk that it had before the ban was made, and the rest once she is invited again. Her membership stays withdrawn.
