# One holder, many badges

**The problem.** Only a desk's ledger, or the folder's register, knew that two badges were one person's. Every other desk, the folder and the app acted on the part that they knew: they replaced a badge again, promoted or revoked a dead one, handed a ban to a dead one, and erased half a person.

**The rule.** Whoever issues a badge at a desk, or in place of another, says so in the history. Everyone reads a person's badges from there (`Issuances`, `Lineages`). The oldest one that works inherits from those before it, and all but the newest wait to be retired.

## Where the link lives

| Option | |
| --- | --- |
| In the badge | It needs a new form of badge in every client, and nobody learns of it until its holder signs in |
| In `RETIRE` | That changes an event which the rules read, and comes too late: a volunteer's replacement can wait hours for an organiser |
| A guess from equal names | Namesakes would get each other's bans, and be erased together |
| **An opaque event, signed inside by the issuer's key** | No verdict depends on it, so no store is migrated and older nodes carry it. A gateway without a desk's key cannot forge one |

A replacement is announced in the venue's own room, which every phone holds, as it will hold the retirement. Walk-ins are many more, and matter only to servers, so a desk announces those in an empty room of its own.

## What it does not trust

- A volunteer can replace any attendee's badge. So nothing is handed on, by a desk or by the folder, until an organiser has ended the old one.
- A desk can be deceived, so an organiser can overrule it. Only her own word does that, and nothing is guessed from how a badge ended ([VC1](bugs/vc1-who-had-a-badge-was-guessed.md)).
- A desk's word about a badge that is not an attendee's is ignored.
- A host names a person's other badges to the app, and could lie. So the organiser is asked about each.
- No event has a walk-in's name or email. It has a tag of both under the desk's key, which only that desk and the folder have.

Ledgers and registers from earlier releases are announced when their desk starts, or at the next `venue make`.
