# te7. The ninth sign-in was given a device that had signed out

- **Status:** partly fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aStockClientsLogoutCountsUntilItLogsInAgain`, for the mark
- **Cost:** a badge that signs in again and again spends a fifth of its allowance, and not a twentieth

**How it showed.** Private talk that began on that device was lost in a restore. A copy of the badge got the same device, unannounced.

**Cause.** Someone with eight devices and no private talk got the last again, with its mark of a sign-out.

**Fix.** Any new session takes the mark away. The bound is 32.

**What stays.** Beyond 32 sign-ins at one host, and before any private talk, two sign-ins still share a device.
