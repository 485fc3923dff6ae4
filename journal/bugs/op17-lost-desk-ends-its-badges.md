# op17. Revoking a desk as lost ended all its badges, unasked

- **Status:** fixed
- **Found by:** following a lead from an outside test of the operator's tools
- **Test:** `TwoDesksTest.aDeskIsNotRevokedAsLostWhichWouldEndItsBadgesUnasked`
- **Cost:** none

**Cause.** Any reason but `ended` recalled the desk, though the guide says so only of `stolen`.

**Fix.** The command asks for one of those two, and says what each does.
