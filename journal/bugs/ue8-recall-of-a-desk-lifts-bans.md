# ue8. Revoking a stolen desk lifted the bans of those whose badges it had replaced

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `TwoDesksTest.aBanFromBeforeATheftIsStillHandedOn`, `soIsOneFromABadgeOfAStolenDesk`
- **Cost:** none

**How it showed.** The third badge that `venue make` printed for a banned person could join the room.

**Cause.** The recall counted as a theft of each of the desk's badges, and a stolen badge's ban hid that of the badge before it.

**Fix.** A recall is no theft of a badge, and a stolen badge's ban is passed over in favour of an earlier one's.
