# te5. One invitation let a script's sign-ins spend its badge

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aBotWithNoPrivateTalkCanSignInWithoutEnd`
- **Cost:** none

**How it showed.** A script signed in with its badge at each run. Once somebody had invited it to a sealed room, its badge was spent at run 164.

**Cause.** An invitation counted as private talk, so each sign-in made a device.

**Fix.** Only a room that the user has made or joined counts. For a script that is in one, see [st11](st11-welcomes-spend-a-badge.md).
