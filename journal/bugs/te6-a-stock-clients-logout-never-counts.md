# te6. A stock client's logout never counted as a sign-out

- **Status:** fixed
- **Found by:** an outside test of the fixes for cl2 and cn7
- **Test:** `SignInKeysTest.aStockClientsLogoutCountsUntilItLogsInAgain`
- **Cost:** a damaged store that still has the mark of an earlier logout gives that device's keys to nobody, though it has logged in since

**How it showed.** Ana logged out of her stock client. After a restart, a copy of her badge read her talk.

**Cause.** The token with which the app had drawn the password was still a session of that device.

**Fix.** That token is not counted. A later login with the password takes the mark away.
