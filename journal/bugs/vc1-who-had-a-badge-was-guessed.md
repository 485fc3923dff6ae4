# vc1. Revoking a second lost badge untied it from the first

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.aSecondBadgeThatIsRevokedStaysHersAndTheFirstStaysListed`, and the four tests after it; `OneBadgeEachTest`; `DeskIT.anOrganiserTakesBackAReplacementThatTheWrongPersonGot`
- **Cost:** one more opaque kind, 27, and one more button at a desk

**How it showed.** Ana lost her badge, and then its replacement. An organiser revoked that, and replaced it. The first badge went on working, unlisted. The third had no level, and her erasure left the first one's messages.

**Cause.** No event said that the wrong person had got a badge, so that was guessed. Each guess was wrong for some story:

| Guess | Wrong for |
| --- | --- |
| It never happens | an impostor, whose victim was erased with him (UE2) |
| The replacement has ended, and the older badge works | the same, once hers had ended too ([UH1](uh1-impostors-badge-stays-tied-to-hers.md)) |
| The replacement was retired before the older badge | a second loss, and an impostor who is erased ([VC2](vc2-erased-impostor-strands-his-victim.md)) |
| The same, but only as stolen (not built) | a replacement that is stolen from its holder, and an impostor who is found out after her badge was retired |

An impostor's badge and a stolen one end with the same bytes, so no guess can be right.

**Fix.** One rule, in `Issuances`: an issuer's word ties two badges, and only an organiser's word unties them. She gives it with **Take back** at a desk, which signs a `Disowning`, or by erasing a desk's replacement and sparing its holder. No loss, theft or ban says whose a badge was, and no order of events matters. What replaced an impostor's badge stays his victim's.

The same guess was in three more places:

- A badge that was reported lost became current again when its replacement ended, also by `venue revoke`. It now stays listed, unless that replacement came from a desk that has been recalled.
- A desk that was cut off could replace a badge beside a replacement that was banned from the venue, and the newer one counted. The banned one now does, so the others are listed to be retired. An organiser's Replace ends all the holder's badges.
- A desk counted as recalled once its first and last numbers had ended. It issues those one after the other, so all must have.

The seeded test now has impostors, second losses and thefts. It compares each desk's lineages with who was really handed what, and ends by erasing everybody.

**If the organiser does not say it.** She may only revoke an impostor's badge as stolen, and then erase it. No erasure can be undone, so none spreads from a stolen replacement to an older badge that still works.
