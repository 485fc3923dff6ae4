# vc5. A late invitee never got the key to a leaver's message

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `LateKeysTest.theLastOfThemReadsWhatEarlierOnesWroteBeforeTheyLeft`
- **Cost:** grants of others' epochs can take up to half of a badge, where they took 32 grants in each room

**How it showed.** Thirty people were invited at once, and each signed in, joined and said hello. Six left before the last one came. Some of their messages stayed "Waiting for the key" for him, though members who had the keys were online.

**Cause.** A device granted epochs that it had not written under only until it had signed 32 grants of any kind. Since [st11](st11-welcomes-spend-a-badge.md) a writer keeps to its own epoch, so a newcomer's had no other writer, and everyone's 32 were soon used.

**Fix.** The bound is against a member who makes epochs without end. So it now counts each member's epochs, and not the grants. Half of the badge is the bound against many members.
