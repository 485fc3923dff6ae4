# fi10. Three odd times in a programme are misread

- **Status:** open
- **Found by:** an outside test with real schedules
- **Test:** `ProgrammeTest.anExhibitionOfTenDaysIsNotTakenForTenHours`, which is expected to fail
- **Cost:** none

**How it shows.** Ten days are read as ten hours. A talk between 05:00 and `day_change` is a day early. One unreadable duration stops `venue make`.

**Cause.** pretalx and Pentabarf mean different things by three numbers, and dawn is fixed at 05:00. No fix has been tried.
