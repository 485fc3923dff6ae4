# KB4. A ban withdrew all of its subject's talk that the banning node lacked

- **Status:** fixed
- **Found by:** a review of the promises against the brief
- **Test:** `KeepTest.whatAGatewayHadBeforeTheActStaysAndWhatCameAfterwardsDoesNot`, `aServersKeepOverrulesTheBanThatItListsUnlessItIsAPardon`, `CutGuardTest.acrossRandomSplitsABanKeepsWhatAServerHadBeforeItAndNothingLater`
- **Cost:** version 4 of the rules. Abuse that the moderator never saw comes back, and must be deleted. A stolen gateway can give a banned user a voice until it is revoked. After a split, the talk can be hidden for a minute before it is restored

**How it showed.** A moderator banned someone who had talked for an hour in a hall that was cut off. All of that was withdrawn, though the hall had read it.

**Cause.** A server's `KEEP` yielded to every ban in force.

**Fix.** It overrules a ban that it lists, unless it is a pardon. A server signs one for what it had before the ban was made, as after a kick, and moderators are offered the rest. If they have deleted all that they saw of the person, and at least three messages, the ban was for spam and nothing comes back.

**Why the ban is listed.** To drop the bar would have brought stored `KEEP`s to life. Earlier releases list a ban only in a pardon, so all that they wrote keeps its verdict.

**Why the version is announced late.** Nodes of both versions agree until the first such `KEEP`, so a server announces version 4 with it, and not at its start.

**What is left.** The limit of 256 messages for one person at each server stays. A badge that is revoked as `ended` still loses what the named server lacked.

**What no server had is still withdrawn.** `UnwitnessedTalkTest.whatAnotherMemberHadAnsweredBeforeABanIsStillShown` is expected to fail. Such a message has the same bytes as one that its author backdates after the ban, so only a witness can tell them apart. These were weighed, and none was built.

| Option | Outcome |
| --- | --- |
| Fold it, as after a kick | A modified client then adds text to the room's past for as long as its allowance lasts, and no act stops that |
| Take another badge's custody receipt as the witness | A receipt is no event, so nodes would differ. As an event, any second badge could vouch, and the poster gives those away |
| Take an accepted reply or reaction from before the ban | It is in the history, and banning the accomplice would undo it. It saves only what was answered, and a verdict would then depend on others' talk, which is a new version of the rules |
