# op4. Erasing a person leaves what she wrote under an earlier badge

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** none yet
- **Cost:** none

**How it shows.** Her lost badge was replaced. `venue revoke --erase` on the new one leaves her name and her messages under the old.

**Cause.** It erases one number, though the register ties both to one holder. No fix has been tried.
