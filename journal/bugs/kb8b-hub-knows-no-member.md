# KB8b. With no server, a hub that was a stranger to a room never brought two of its members together

- **Status:** fixed
- **Found by:** the fuzzer, with phones that evict (seed 188)
- **Test:** `StrangerAsHubTest`
- **Cost:** a node remembers one question for each of up to 1,024 rooms. A query that has found no keeper is passed on once more, if another asker is known to hold more

**How it showed.** Two members were leaves of one hub on Bluetooth broadcasts. One lacked four of the other's messages for good. It needs no eviction: a message that a server has had is no cargo, and stayed with its author in three runs of four.

**Cause.** Nobody subscribes on a broadcast link. A hub with more than four neighbours passed a query only to another hub, or to the neighbour that it had heard last, which is the asker.

**Fix.** A query shows that its asker wants the room, and how much of it that side holds. A node remembers the fullest asker (`FullestAskers`), and treats it as a subscriber for any query that has less.

**Tried, and failed.** Asking that member only where the hub has no upstream. Two hubs take each other for their upstream, so it must also be asked after a dead end.
