# fk10. A vote and a deletion waited behind a slowed message

- **Status:** fixed
- **Found by:** an outside test of a day in the field, and one of the clients (cx20)
- **Test:** `outbox.test.ts`, "votes, marks and deletions pass a slowed message"
- **Cost:** A reaction can be ordered before a slowed message that was written earlier

**How it showed.** Under slow mode an attendee wrote two lines and voted. The poll closed while her second line waited, and her vote never counted.

**Cause.** A room had one queue, and its oldest entry held up all others.

**Fix.** While that entry is slowed, reactions and deletions go in a queue for their kind. So a deletion also passes a reaction that has met the limit on sending.

**What failed, and what is left.** A queue for each target, as for a target that is lacking, would let a chair's marks overtake each other. Separate queues at all times would change the order of a new poll and a later mark. An entry that was refused for good still holds up all behind it.
