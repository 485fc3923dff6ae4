# rs2. Everyone in earshot asked for the same enrolment

- **Status:** fixed
- **Found by:** an outside diagnosis of rushes, in the simulator
- **Test:** `CrowdOfStrangersTest.thoseWhoOverhearAStrangerDoNotAllAskWhoItIs`
- **Cost:** in a crowd of over 45, a leaf that lacks many enrolments waits up to about three round trips before it asks

**How it showed.** 250 new phones that said nothing sent 243 kB of requests in 90 s. With 500, the requests alone were more than the channel.

**Cause.** A partial phone asked for the enrolment of whoever sent a sealed question about the time, before it looked at whom that was for. Every listener also asked for the author of each event that it could not check, and each answer was a single frame that a tenth of them missed.

**Fix.** Only the addressee asks. In a crowd a leaf keeps one turn for all the authors that it lacks, and leaves each to whoever is heard to ask first. Four or more enrolments are answered in a parcel. [rs1](rs1-jam-before-a-word.md) has the trials.
