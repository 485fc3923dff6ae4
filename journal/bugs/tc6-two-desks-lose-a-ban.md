# tc6. A ban is lost when two desks have each replaced one of a person's badges

- **Status:** open
- **Found by:** an outside test of the operator's tools
- **Test:** none yet
- **Cost:** none

**How it shows.** The ban on her first badge goes to her dead second one, and her third joins the room.

**Cause.** Each desk follows only its own ledger, and no event says which badge replaces which. No fix has been tried.
