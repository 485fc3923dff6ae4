# P30. A node that was restored from a backup added a slow sender's error to a room's clock

- **Status:** partly fixed
- **Test:** `WrongClocksTest.norDoesAPhoneFromABackupSoTalkAcrossASplitStandsInTurn`, `norIfThatErrorIsLessThanTheAgeOfItsOwnLastMessage`, `norDoesItAddTheErrorThatItsOwnClockHad`, `itKeepsItsOrderThoughAFastPhoneHadTheLastWord`, `butItFollowsASmallJumpOnWhichTheLastSpeakersAgree`; expected to fail: `itDoesNotFollowLastSpeakersWhoAreAllEquallySlow`, `norOneSlowSpeakersInARoomThatIsAhead`
- **Cost:** a wholly restored device no longer follows a jump of the room's clock that only one author's events suggest, or only its own, and that is smaller than their age; it can then put a message before one of its own that has not come back
- **Known issue:** If a node is restored from a backup, and all who last spoke in a room had slow clocks, as the guests of one slow gateway do, its first message can put that room's order ahead by that error. If the venue is split just then, that side's talk is ordered after the other's. If instead several had fast clocks, that message can come before one of its own that has yet to come back. Nothing is lost. Set the gateways' clocks right.

**How it showed.** In the outside check, with real processes. A gateway was restored while another's clock was three hours slow, and its first post moved a room three hours ahead. The other was then restored from a backup made just before, and 26 of its posts were ordered [before their senders' earlier ones](bug-p31-restored-alone-after-a-jump.md).

**Cause.** A node that has lost both its store and `keys/order` must guess a room's clock, since it did not see the last events arrive. It took the highest of each event's time plus its age, and a slow clock makes an event seem older. [K7](bug-k7-p6-order-after-a-lost-disk.md) removed that guess only where `keys/order` survives.

**Fix.** The node goes by its own last event, unless all the later ones give an earlier time. It takes others' events into account only where they can show a later jump, and then takes the lowest estimate. An event that follows its own and yet seems older is left out. If somebody has just spoken by the clock that it knows, it guesses nothing. The outside check does not replay a seed, so that run was not repeated.

**What is left.** Events from right clocks after a jump of ten minutes have the same times and clocks as events from clocks that are ten minutes slow. In the first case the node must follow them to keep its own order, and in the second it should not. No rule on the events can do both, and Harbor keeps the sender's order.
Left to try: have the node ask its neighbours for the room's clock. That would narrow the case, but not remove it, since they may have had the events late too.

**Review.** The fault also broke "sender order across hosts" once in seed 4404 of the outside check, before the fix. There somebody had just spoken, so the new rule would guess nothing. Two other stories still put a room ahead.
The node's own clock may have been slow when it last spoke, and right now, as when a backup is restored on another machine: that error was added whole, which is mended. And it remains that after a jump one slow speaker is enough, even for a node that saw the jump arrive.

That mending has a twin, in which a fast phone has put the room ahead and also had the last word. The node then took its own clock for the wrong one, and its new message came before one of its own that had not come back. So a lone author now outweighs it only if the room has seemed silent for less than a tenth of their difference.
