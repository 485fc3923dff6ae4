# aq14. An earlier correction beat a later edit

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `UrgentRegisterTest.ofAnEditAndACorrectionBeyondASplitTheLaterWins`, and the two tests after it
- **Cost:** An organiser's edit of a replaced wording puts it back in force, also without a split

**How it showed.** In a split, an announcement was corrected in one hall and edited 3 s later in the other. After the heal every screen had the earlier words.

**Cause.** An edit was no write to the register. It changed a message that the correction had replaced.

**Fix.** An organiser's edit of any wording that was raised puts it in force, if it is later than the last pin and the announcement was running. The node alone has this rule, and a page asks it when a replaced wording has changed.

**What failed, and what is left.** Having the app write a pin after each edit would miss other clients, sound twice, and raise an ended alarm again when a waiting edit goes out. So an edit never raises: it only chooses the words.
