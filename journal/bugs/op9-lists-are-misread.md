# op9. Lists of attendees were misread with no note

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TicketExportsTest.aSheetOfTicketsComesBeforeOneOfOrders`, and two cases of `onlyThePersonWithAValidTicketGetsABadge`
- **Cost:** such a list gives other badges at its next `venue make`

**How it showed.** A buyer got the badges of her attendees, from a sheet of orders or from her own two names beside theirs. A refunded ticket got a badge.

**Cause.** The heading with the most known columns won, and two parts of a name beat a whole one. `Refunded` was no known column.

**Fix.** A heading that says that the name is the attendee's comes first, across sheets and parts. `Refunded` and `Expired` are columns of status.
