# Leads from the outside tests

Outside tests of the core, the clients and the operator's tools had no time for these. None is a confirmed bug: each was seen once, or found by reading the code. Their confirmed finds are the files xa, xb and xc in [bugs](bugs/README.md).

## The core

- **Seen once.** A wiped phone gave one message with no `chat.harbor.previous`, where the servers have one, and still did after 50 s. Probably it was placed before its link. The app's list of chain ends for a ban may use that field.
- **Seen once.** The reporter can invite the reported organiser into her report (200). `SpecialRooms.requireStaff` does not leave her out. See whether "Share again" can do so.
- By reading: a stock client's change of levels is compared with the levels at signing, after up to 8 s of fetching for its cut. So it can undo another moderator's change that arrived meanwhile. The app guards against this.
- By reading: `Erasures.redactionOrdering` reads only 64 amendments, so a node that has placed the deletion of a much-edited message may refuse the stubs of edits that it lacks. One try, in which the deletion and the stubs came together, passed.
- By reading: a `createRoom` whose later step is refused (a poster's guest who may not invite, or a report's post beyond the allowance) leaves the room stored, as in xa5.
- By reading: `BlindCuts.proved` is forgotten at a leave, and not at a kick or a ban, so a phone that is let back in hours later may take its old copy for the whole room.
- By reading: a standby that has served once does not list the servers again at a takeover, so xd4 may return under PostgreSQL.
- By reading: a modified client's false grant to a device that is gone can keep a key from the next joiner.

## The clients

- A stock client's `highlight_count` stayed 0 after an edit added "@Ana" (seen once).
- A vote A, B, A before A's echo has come: `Outbox.add` takes the third for a twin in `taken`, and drops it (cx10's cause).
- Search does not fold the ligature "ﬁ", which text from a PDF has (seen once).
- Not run: a recorded load under faults, HTTPS and the service worker, stock client programs, a standby's pushes, and a phone's own node. The screen was only read, but for xb7's use of its API.

## The operator's tools, by reading

- `harbor export` takes a phone's folder, which may hold only part of a room, and has no warning for that. In two tries the phone held everything, so it did not show.
- A restore hands over `unsent`, `carried` and `events` in turn. A stub whose order is in a later file is reported as taken, and is kept only among 2,048 `EarlyStubs`.
- A kill in `VenueFolder.save` between the register and the events makes a replacement no longer "fresh". The next run with no server that is up to date prints it with no bans, no note and no `--force`.
- A desk's erasure that gets 503 halfway, and is repeated for a middle badge, answers 200 and leaves the later badges (`Issuances.in` has untied it).
- `harbor restore` into a standby's folder says that the node takes it in, but the files wait, beyond any erasure, until a takeover.
- A ticket with an attendee's email and no name gets the buyer's name (`Heading.cell`), where a blank badge is promised.
- Not tried: upgrades (no earlier build was at hand), `harbor install`, `check-network`, and the poster with a standby.
- Under a kill, a pause, a crash of PostgreSQL and a full tablespace in quick succession, two writers at a home server with a standby sent nothing for about 40 s. Nothing was lost. That stall was seen once, and not traced.
- `chown -R` in `harbor install` can fail on a stamp that is renamed meanwhile.
