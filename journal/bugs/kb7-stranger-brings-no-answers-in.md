# KB7. A stranger who walked to a cut-off group did not bring its talk in

- **Status:** partly fixed
- **Found by:** the project's own simulations
- **Test:** `FerryTest`
- **Cost:** a walker fetches the recent talk of the rooms that a group wants, up to 1,000 events of each. Each end serves four walkers at a time

**How it showed.** In a busy venue, walkers brought a field's talk out, and the answers waited for a member or a link.

**Cause.** Nobody near the servers knew which rooms the field wanted.

**Fix.** [Ferries](../ferries.md). They had been left out because every phone that lost its network asked for the list of rooms. Now only a partial phone does, and only if most of its peers are not ones that it had near a server.

**What is left** is at the end of that entry. Above all, a walker's first visit brings nothing in.
