# te1. An heir that signed out took another device's keys along

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.anHeirThatSignsOutDoesNotTakeHerKeysAlong`
- **Cost:** none

**How it showed.** After a restart Ana signed in on a borrowed laptop, and out again. After a later restore she could read nothing.

**Cause.** Her device had an heir for good, though that heir was gone.

**Fix.** A device is unclaimed unless one of its heirs is neither signed out nor revoked. Its heir and its own sign-out are two fields.
