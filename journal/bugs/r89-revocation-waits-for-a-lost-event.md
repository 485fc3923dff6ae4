# R89. A revocation did nothing on a node that lacked one of the events that it keeps

- **Status:** fixed
- **Found by:** a tester of the core, and a tester of the operator's tools
- **Test:** `VenueCommandTest.aRevocationBringsAlongWhatOnlyThatNodeHolds`, `HostingTest.soDoesOneWhoseRevocationKeepsAnEventThatTheHostLacks`
- **Cost:** `venue.events` also holds those events that a revocation needs and that had not reached the home server, so it can hold talk of private rooms. No rule and no format changes

**How it showed.** A stolen badge said one thing in a hall that had lost its internet, and the organiser revoked it by that hall's history. The other servers imported the revocation, and the badge still signed in and posted there.
The hall's gateway then lost its disk, and the badge worked for good.

**Cause.** A revocation is placed once its tips are, and only placed ones counted. `venue revoke` wrote it into a file without them, so it could enter the venue where they would never come.

**Fix.** The command puts into the file all that the revocation needs, back to what the home server has signed for. So whoever imports it can place it, and passes it on with its needs.
And a node ends sessions, refuses to sign for the device and hangs up on it as soon as it holds a revocation, placed or not. That also covers a revocation that an older build wrote without its needs.

Verdicts still wait for the tips, as those of a kick do: until then, a node that is behind may show what the revoked badge signs on a node of its own.
To place a revocation without its tips would hide, or after a lost disk withdraw for good, the honest history that it is meant to keep. `--keep-nothing` and a ban from the venue do not wait for the badge's events.

The scripts of both testers who found it pass.
