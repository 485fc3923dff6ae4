# M57. Thousands of forged events could wait for one enrolment, and were then all checked in one turn

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `OrphansTest`
- **Cost:** none measured

**How it showed.** 6,000 events in the name of an unknown device were kept, as usual. When its enrolment came, all went into one commit, which is over a second of signature checks on a server and more on a phone.

**Cause.** [M43](m43-forged-signatures.md) charges a link for the events that its frames bring. These were released later, outside any link's slice.

**Fix.** `Intake` takes back 256 of them for each commit.

**Review.** By reading, a forged event that is taken back is refused, and does not become an orphan again, so the batches end.
