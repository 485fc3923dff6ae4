# te7. The ninth sign-in was given a device that had signed out

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aStockClientsLogoutCountsUntilItLogsInAgain`, `noTwoSignInsShareADeviceHoweverOftenTheBadgeHasSignedIn`
- **Cost:** a badge that signs in again and again spends a fifth of its allowance, and not a twentieth. If some of its sign-ins log out, that can be nearly a half. Beyond 32 that are in use at one host, each ends an earlier one

**How it showed.** Private talk that began on that device was lost in a restore. A copy of the badge got the same device, unannounced.

**Cause.** Someone with eight devices and no private talk got the last again, with its mark of a sign-out.

**Fix.** Any new session takes the mark away. The bound is 32.

Beyond the bound, a sign-in takes over a device that nobody uses, or else that of the oldest login but the first, whose sessions then end. So no two sign-ins share a device. The device has had no private talk, and so has none to give away.

**What was weighed.** A new device for every sign-in spends a script's badge ([te5](te5-an-invitation-lets-sign-ins-spend-a-badge.md)). An enrolment that is held back until the first private talk would give one session two devices.

The test that found this also counts the listed devices, and expects those that have logged out among them. They leave the list since [KB32](kb32-a-signed-out-device-gets-keys.md).
