# OP1. `venue make` banned a theft's victim for good

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `ReplacementBadgeTest.oneThatIsInUseIsNeverBannedFromTheVenue`, `aTheftsVictimGetsHerLevelAndNoneOfTheThiefsBans`, `whereAThiefMayHaveEarnedAVenueBanTheOrganiserIsAsked`, `DeskTest.noVenueBanFollowsATheftNorStrikesABadgeInUse`
- **Cost:** an organiser must ban a replacement that is already in use in the app, and a false claim of theft sheds a ban if she believes it

**How it showed.** A stolen badge was revoked and replaced. An organiser then banned the old badge from the venue, to remove the thief's spam. The next `venue make`, with unchanged files, banned the replacement, and all ten of its messages were withdrawn.

**Cause.** Every run handed every sanction of an earlier badge on. It did not ask who had earned it, nor whether the act could be undone.

**Fix.** There are two rules, which the venue's folder and the desks share in `Inheritance`.

- A badge that was revoked or retired as stolen hands on no ban and no mute.
- A badge that is in use never inherits a ban from the venue. A note names it.

`venue make` hands such a ban on unasked only to a badge that it issues in that run, from the badge just before it. It asks first if the ban came late, or if the old badge was used and revoked with `--keep-nothing`.
A desk records a theft even if the badge was already banned. It also retires a person's earlier, lost badge as lost, where it had used the later badge's reason.

**What did not work.** Going by the reason `stolen` alone would lift bans: it is the default with `--keep-nothing`, and the stored revocation does not tell a default from a choice. So such a badge still hands on its bans from rooms, which can be lifted.
