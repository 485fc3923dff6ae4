# N7. `venue revoke --history` trusted a node that was behind, and withdrew honest messages for good

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `VenueCommandTest.aRevocationGoesOnlyByANodeThatIsUpToDate`, `VenueCommandTest.norByOneThatHasAGapInWhatTheBadgeWrote`, `DiskTest.aFullNodeIsNotTakenToHoldWhatItsNeighboursDo`
- **Cost:** a revocation by a stopped or lone server needs `--force`; a running node rewrites one byte every 10 s

**How it showed.** The desk had just been started, and said that it was catching up. `revoke` went by its history without a word, and 20 of an attendee's 21 messages were withdrawn.

**Cause.** The command read only the store, which cannot show what is missing from it.

**Fix.** It refuses a node that is catching up, that cannot store, that has a gap in the badge's events, that is in touch with no other node, or that is not running. The last two know of no gap only because nobody could tell them.
The file `behind` in the data folder now says which, and a running node renews it, so that a power cut or a sleeping laptop shows too. `--force` overrides the refusal. The command prints whose badge it is, and how many messages it found.

A node on one side of a split cannot know what was said on the other, so a revocation during a split still withdraws that, as a ban does.

The reproduction passes.

**Review.** Both tests of the command fail without the fix. One attack worked: a node with a full disk asks for nothing, so it knew of no gap and passed for up to date. It now counts as behind.
