# vc6. `check-network` never tried a home server's HTTPS port or certificate

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `CertificateCheckIT`
- **Cost:** up to 8 s more for each home server that does not answer

**How it showed.** With TCP 443 to the home server dropped, it said that there was nothing to ask the venue for.

**Cause.** It opened only the gateways' own names.

**Fix.** It opens each home server's too, and says which port to ask for.
