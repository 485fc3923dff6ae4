# H7. Under one name for the gateways, a stock client's password and token fail half the time

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `StockPasswordIT.theSettingsShowAnAddressThatLeadsToOneHostOnly`
- **Cost:** none measured

**How it showed.** With the guide's shared name and two gateways, 3 of 6 logins and 10 of 20 syncs were refused.

**Cause.** Settings showed the page's own address as the homeserver, but a password holds at one host only.

**Fix.** The app makes the password at the first host that answers at an address of its own, and shows that address. The reproduction passes.

Under HTTPS that address is a `gwN` name. So `venue check-network` now tries each of those, in the DNS and in the certificate (`CertificateCheckIT`).
