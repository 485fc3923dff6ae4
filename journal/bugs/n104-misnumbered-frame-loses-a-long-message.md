# N104. A salvage lost an intact long message if a frame of the log had a damaged page number

- **Status:** fixed
- **Found by:** a tester of the operator's tools, in an attack on the fix of [N70](n70-salvage-leaves-out-intact-messages.md)
- **Test:** `SalvageTest.aLongMessageOutlivesAWrongNumberOnAnyOfItsFrames`
- **Cost:** a salvage reads each frame once more

**How it showed.** A lone phone had 20 unsent messages, the third of 6,000 letters. One bit flipped in the header of the frame with that message's end, and the phone showed two messages after `restore`.

**Cause.** The rest of a long row was found only by the page number in its frame's header.

**Fix.** If a long row does not hash to its id, each of its commit's overflow pages is tried in each place of the row.
