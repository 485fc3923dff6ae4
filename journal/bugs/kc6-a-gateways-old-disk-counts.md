# KC6. A gateway's old disk made a home server's loss good

- **Status:** fixed, but for a home server that has no record of the gateway
- **Found by:** a reading of [the comparison of logs](../servers-compare-logs.md)
- **Test:** `OldGatewayDiskTest`, all four of whose cases fail without the fix. It was not run on real processes
- **Cost:** a note for each gateway, and 32 bytes in `keys/order` for each of its devices. A restored server now waits its 15 minutes if, since the backup, a gateway was replaced twice or has gone back to an earlier disk

**How it showed.** A hall's first disk was set aside for a second. The home server lost a message that only the second had, and that was cut off. Somebody started the first disk, and the server said that it was up to date.

**Cause.** Any device counted for its badge that a whole home server had ever filled. That says nothing of what came later.

**Fix.** Enrolments have no date, so they cannot say which disk is the newest. A server now records which devices of the badge it knew of when it last saw one serve (`GatewayDevices`). The others of those had been set aside, and do not count. A device that is not in the record may have served since, so none counts until that one has been read too. If such an enrolment comes after the badge was heard, the badge is owed again.

| Option | Why not |
| --- | --- |
| Only the device that last served counts | A backup's record is old, which was [wc4](wc4-replaced-gateway-is-awaited.md) |
| Wait for every device that has no sign-out | The roll's device never runs, and a dead disk never signs out |
| A gateway calls itself untried after every start | A hall that merely rebooted would cost an emptied home server 15 minutes |

**What is left.** A home server that has lost its whole folder has no record, and cannot tell the roll's device from a later disk. It still believes any disk that once served. So does a restored one, for as long as nobody has brought it the later disk's enrolment. `OldGatewayDiskTest.norAtAServerThatHasLostItsWholeFolder` is expected to fail.

## KC7 has no fix of this kind

A server that has lost events waits 15 minutes for a gateway that is off, or that has lost its folder too. Say that the gateway is only cut off, and that an empty stand-in has its badge. The server then holds and hears the same bytes, and must wait. The old device's enrolment does not help, since phones hold it in both stories. Only an operator knows more, and revoking the gateway ends the wait.
