# K10. A hosted device's stolen token outlasted a logout

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HostingTest.aLogoutEndsThePasswordThatItsTokenDrewAndTheSessionsOfThatPassword`, `HostingTest.aStockClientsTokenDrawsNoPasswordAndItsLogoutEndsNothingElse`
- **Cost:** signing out of an app whose key the host keeps also signs out the stock clients whose password it drew; the notes of sessions and passwords gain a field

**How it showed.** SECURITY.md admitted it: any token of a hosted device could draw a password, and that opened new sessions.

**Cause.** Nothing tied a password, or a session that it opened, to the token that had drawn it.

**Fix.** Both record that token's hash, and end with its logout. A session that a password opened cannot draw another. When a device has too many sessions, the
oldest goes that has drawn nothing still in use, so that a thief cannot push out the one whose logout would end the theft. A browser that keeps its own key
draws its password in a separate session, so its sign-out changes nothing for a stock client.

**Review.** By reading only: no order of drawing passwords, opening sessions and pushing old ones out was found that outlasts the logout.
