# KB30. Someone who has left a private room can invite an accomplice

- **Status:** no fix exists
- **Found by:** a review of the code
- **Test:** `LateKeysTest.aLeaversBackdatedGuestIsListedAndReadsNothingEarlierAndAKickEndsThat`, and for the notice `PrivateTalkIT.aMessageToSomeoneWhoHasNotSignedInIsOnlyInThisBrowserUntilSheHas`
- **Cost:** none

**How it shows.** With a modified client she signs an invitation that cites her old join. The accomplice reads what is written after that, and is announced as a new reader who was invited by someone who has left. An honest guest of a leaver is announced in the same words.

**Why no fix can keep honest guests too.** She signs both the leave and the invitation, so nothing but her word says which came first. These two stories leave the same events:

1. Ben invites Cleo from his laptop, and later leaves from his phone, whose node has not heard of the invitation. Cleo is an honest member.
2. Ben leaves, and later signs that invitation with an early clock. Cleo is an accomplice.

Any rule gives Cleo keys in both or in neither. `LateKeysTest.aGuestReadsOnThoughHerInviterLeavesOnADeviceThatHadNotHeardOfHer` builds both stories, and compares their bytes.

| Option | Why not |
| --- | --- |
| A cut in the leave, as in a kick | It fails the first story. Stored leaves have none and must go on counting, so a modified client signs one of those. Worse, a leaver could sign a cut that keeps nothing, and so take the keys from all who came in through her, her seniors included, while they still show as members |
| Ignore an invitation that is ordered after its sender's leave | She picks both times. A backdated leave does the harm above |
| Ignore one that follows the leave in her chain | She forks the chain, or enrols another device |
| Count only the guests whom another member has already sealed to | It fails the first story, and shares are talk, which a phone's window may lack |

None was built, since each trades a reader who is announced for talk that is lost in silence. Someone else must sign the cut: a kick or a ban ends it.

**Read again.** One objection to the cut is weak. Whoever already runs a modified client when she leaves could simply invite first, so only an honest leave need be guarded, and a cut would do that. The proof does not rest on it. In both stories the leave is honest, has the same cut, and lacks the invitation. The cut would withdraw the honest Cleo's membership and confirmed talk, and all that is written until she is invited again would be lost to her.

Refusing every post until a member vouches for Cleo or removes her would lose and leak nothing. But any leaver could then silence the room at will, and most members may not remove anyone.
