# pq2. A waiting push, a room's tags and a follower's new name were dropped

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `NotifierTest.aDeletedMessageDoesNotTakeAnEarlierOnesWaitingPushAlong`, `OwnDataTest.aRoomsTagsComeAgainAfterANewJoin`, `aStreamGivesHerNewNameInARoomThatSheOnlyFollows`
- **Cost:** up to eight references for each waiting push

| How it showed | Cause | Fix |
| --- | --- | --- |
| While a push service was down, deleting a room's newest mention also dropped the push of the one before | Only each room's latest push waited | The seven before it stand in, unless one has been sent |
| After a leave and a new join, a stock client lacked the room's tags and read marker | A sync gave only what had changed | It gives all of a room that was entered since |
| A stream kept its user's old name in a room that she only followed | Only rooms with a membership of hers were published again | Her own streams are read again |
