# gu8. One talk with an absurd year blanked every screen, alarms included

- **Status:** fixed
- **Found by:** an outside test of the guards on input
- **Test:** `ScreenTest.aTalkInAnAbsurdYearHidesNeitherAnAlarmNorAnotherTalk`, `aProgrammeThatCannotBeReadHidesNoAlarm`
- **Cost:** none

**How it showed.** A talk in another hall was dated in the year 999999999. The screen's request got 500.

**Cause.** The date overflowed, and the alarms were read only after the programme and the stage. A malformed pointer to the programme did the same.

**Fix.** Such a talk is skipped. Any other failure in the programme or the stage is logged once, and the answer has the alarms without a stage. The page draws the alarms even if it cannot draw the stage.
