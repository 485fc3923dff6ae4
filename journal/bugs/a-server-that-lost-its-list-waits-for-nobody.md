# A server that lost its whole folder waited for nobody

- **Status:** fixed where anything shows the loss. It was what [se8](se8-a-phone-makes-a-lost-home-whole.md) left
- **Found by:** a reading of that fix
- **Test:** `LostFolderTest.itWaitsForAServerThoughItKnowsOfNone`, all four of whose cases fail without the fix
- **Cost:** a venue's only server that has lost its whole folder signs no closing and no act on the whole venue for 15 minutes. A restore from a backup does not wait

**How it showed.** In a venue of the single steps, the home server lost its folder while its gateway was cut off. A phone brought its predecessor's enrolment, so it knew of the loss. It then said that it was up to date.

**Cause.** It owed the loss to the servers on its list, and took a list that was lost for an empty one.

**Fix.** A certain loss, in a run that began with neither events nor a list, marks the list as lost in `keys/order`. The server then waits until it has read some server's log, which names the rest. With the fix, se8's script on real processes passes also if the whole folder is removed: with 191 of 200 events the server refused a closing.

## What no server can notice

- **An image of the whole disk,** while no other server has read further and none of its own events come back. Cut the power in one story, and in the other let the server run on and then put back the image of that same moment. It starts with the same bytes at the same time, and hears the same. So it waits in both stories or in neither. To wait after every reboot was [KC2](kc2-a-power-cut-passes-for-an-old-copy.md). `LostFolderTest.anImageOfItsDiskIsNotTakenForWhole` is expected to fail.
- **A new folder,** until somebody brings a predecessor's enrolment, is just like a first start. For a gateway that enrolment shows nothing, since the roll has one for each. By reading, a gateway with a new folder therefore knows of no loss unless its home server does.
