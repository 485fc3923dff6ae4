# R83. A node that is far behind can hide a few events of a banned heavy talker until it has caught up

- **Status:** open
- **Test:** `PlacingTest.aBanHidesNothingThatItKeepsHoweverFarBehindANodeIs` (expected to fail); `oneThatIsFarBehindInTheMiddleOfABurstHidesAFewMessagesUntilTheNextTipHasCome` holds the bound
- **Cost:** none
- **Known issue:** if a banned user had signed over 120 events in the room and a node lacks over 60 of them, it can hide the last few of that user's messages and deletions that it has, about a 30th of all that the user signed at most; they come back by themselves as it catches up.

**How it showed.** It is what is left of [P25](bug-p25-ban-before-its-tip.md) and of the deletions in [R81](bug-r81-ban-is-inexact-until-its-tips-come.md). The numbers are lower for a moderator who has spent much of her allowance, or a subject with many actions on others.
A ban that an older version signed names fewer events, so it hides more until its tips come. So does a browser's, of events that its host lacks.
If no later tip ever comes, since every disk that held one is lost, those events stay hidden on every node alike.

**Cause.** A ban has room for about 125 ids. A node cannot tell the events after the last tip that it has from a branch that was signed after the ban.

**Fix.** The tips go where a node is most likely to stand: to the actions on others, the latest events, and those before the longest pauses. So a node that has missed a whole burst hides nothing. The rest are at even steps.

No digest in the ban can do it all. Let the subject's chain be *e*₁ … *eₙ*. A node may hold any prefix of it and the ban, and must accept the prefix's last event but refuse any other that the subject signs in its place.
So the ban must be a filter that passes all *n* events. Each event has a salt, so whatever it says, the subject could have signed it in any of 2⁶⁴ ways. Suppose that the filter passes at most a share ε of those at each place.
One ban then fits at most a share εⁿ of the possible chains, and every chain needs a ban, so there are at least ε⁻ⁿ bans, and some have *n* log₂(1/ε) bits. An event has at most 131,072 bits.
For the 12,000 messages of an honest device that leaves ε ≥ 2⁻¹¹, and for the 41,000 of a hostile one ε ≥ 1/10. The subject holds the ban, and gets through after some 1/ε signatures.
So a rule that reads only the ban and the node's own prefix either hides kept events or shows backdated ones. This one hides, since that touches only the banned user's own past, and no attacker gains by it.

What would avoid the choice needs more than the ban:

- *Remembering what came before the ban.* Nodes would differ for good if a tip never came.
- *Waiting for the tips,* as `6803a93` did. That is [R4](bug-r4-one-badge-holds-up-talk.md).
- *Left to try:* further events that list a salted 8-byte hash of each kept event, and that the ban waits for. They take up to 330 kB, so a flood would delay its ban by some 100 s on Bluetooth.
  Or a Merkle root in the ban, with a proof that each node fetches from afar before it takes the ban in.

**Review.** It is smaller than either of the faults before it. `b74c21f4` hid all of a subject's talk until the last tip had come, and the first fix of P25 showed backdated talk.
No small fix was found. The next tip cannot be placed without the events before it, and those are what the catch-up brings next.
