# R71. Two hostile badges, of which one overdraws, can make a room's talk wait for the proof of that overdraft

- **Status:** open
- **Found by:** a developer, while working on other bugs
- **Test:** `AllowanceTest.talkDoesNotWaitForAnOverdraftThatAnAccompliceHasUsedToGoFar` (expected to fail)
- **Cost:** none measured
- **Known issue:** if one of two colluding badges with modified clients overdraws, the other can make later messages in a room show on a phone only once it has the proof of the overdraft, which can be 16 MB; nothing is lost, Wi-Fi is quick, and other rooms do not wait.

**How it showed.** By reading, while [R4](r4-one-badge-holds-up-talk.md) was fixed, and then in the test. The delay on Bluetooth was not measured. It was possible before that fix too.

**Cause.** Each overdraft makes more time free, so that what was placed by way of the badge's events stays placed when they turn void. An accomplice takes that time. Honest events follow, and a node can place them only once it knows of the overdraft.

**Fix.** None was built. An honest author could cover the overdraft's time with a larger credit of its own. But an overdraft must free as much time as its badge's credit could have given, so the accomplice would stay ahead by just as much.
Left to try: carry each credit, with its signature, inside the event that uses it. No credit would then turn void, and one could be several times the size of what an overdraft frees. That changes the format of events, and with times of 56 bits it covers only a few overdrafts at once.

Three shorter ways were worked through on paper, and fail. Stored histories may rest on the time that an overdraft frees, so the accomplice can always use it.

- *More credits, from bystanders.* The accomplice names the same ones, and adds the overdraft's time.
- *A larger credit that does not add up with overdrafts.* A node may never get an overdrawn badge's credit, so it must take its id for the largest amount. The accomplice names such an id, and is ahead by that amount.
- *Not following an event that rests on an overdraft.* It would stay at the bottom of the room for good, and honest talk would come before what it had seen. That trades a delay for a wrong order.

Nor can the proof be made short. An overdraft is a sum over the badge's events, so a node can check it only by having them all. To take a host's word for it would let one stolen host void any badge, and needs a new kind of event.
Every way that is left therefore changes the format of events, or the rule by which stored events were placed. None is small.
