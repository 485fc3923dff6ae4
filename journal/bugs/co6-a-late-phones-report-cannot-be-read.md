# co6. A late phone's report could not be read once that phone was off

- **Status:** fixed
- **Found by:** an outside test of phones that hold only their own rooms
- **Test:** `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost`
- **Cost:** a grant to an invitee who may never join

**How it showed.** A phone first started in a busy venue, and so lacked the organisers' enrolments. Its report reached the home server, and it went off. The organiser waited for the key.

**Cause.** The report was sealed to no device of theirs. The phone fetched their enrolments once it had invited them, but a grant waited for their join.

**Fix.** A writer grants its epoch to an invitee as soon as it hears of a device of hers. A copy of her badge gains nothing by that, since it could have joined.

The organisers' enrolments are also compared in the venue's own topic now, so a late phone has them before it reports. Without that, a venue that lists no staff in its announcements refused the report.
