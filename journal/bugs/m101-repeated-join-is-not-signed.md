# M101. A repeated join, or levels that are put back unchanged, were confirmed and not signed

- **Status:** partly fixed
- **Found by:** reading the code, after the same fault in topics
- **Test:** `MembershipTest.butALaterJoinOnAPhoneThatIsCutOffOverridesALeaveElsewhere`, `aRepeatedJoinOrUnchangedLevelsMakeNoNewEvent`, `soDoesOneAtAServerWhetherOrNotItIsOnline`; the limit: `levelsThatArePutBackUnchangedDoNotOverrideAChangeBeyondASplit`
- **Cost:** such a join takes about a 600th of what an attendee may sign, and a bot can spend a quarter on them
- **Known issue:** levels that are put back unchanged, or a repeated join by a badge that has spent a quarter of its share, are confirmed and not signed.

**How it showed.** Ana leaves a room on her laptop. Her phone is cut off, and still has her in it. A join there was confirmed with the old join, so she was out once the two met.

**Fix.** A phone with no line to the home server signs a repeated join, unless the last is under a minute old and so is most likely the same request. So does a gateway with no line, while the badge has over half of its share left.

A node that is online now signs one too, while the badge has over three quarters of its share left.

**What has no fix.**

- *Beyond those shares.* Bots join all their rooms at each start. One in 50 rooms would spend its allowance in twelve starts, and could then never post again.
- *Levels that change nothing.* The request holds the whole table, and does not say which entry was meant. An event sets only the entries that it changes, so signing one would override nothing. To let it set all of them would bring back [H2](h2-r2-n3-levels-replace-each-other.md), in which one promotion undid every change that its author had not seen.
