# fi10. Three odd times in a programme were misread

- **Status:** fixed
- **Found by:** an outside test with real schedules
- **Test:** `ProgrammeTest.anExhibitionOfTenDaysIsNotTakenForTenHours`, and the two tests after it
- **Cost:** none

**How it showed.** Ten days were read as ten hours, and a start of `9:00:00` as nine days. A talk between 05:00 and `day_change` was a day early, with no note. One unreadable duration stopped `venue make`.

**Cause.** pretalx and Pentabarf mean different things by three numbers, and each value was guessed at alone.

**Fix.** The whole file decides: it has seconds if any duration of three parts begins with a zero, and otherwise days. A start never has days. An unreadable talk is skipped with a note.

**Not chosen.** Moving every talk before `day_change` to the next day. A schedule whose day changes at 09:00 can have a breakfast at 08:30, so a talk after 05:00 stays, and is noted.

**Variants of the examples.** Of 98 forms in which people might save the three files, three were misread with no word. A Markdown fence got a badge, and a no-break space stayed before a value. Both are now left out. A `#` after a value stays part of it, since a topic may have one, and is now noted (`TicketExportsTest.whatComesWithPastedTextIsLeftOutOrNoted`).
