# gu1. One request with nested read marks stops a server

- **Status:** fixed
- **Found by:** an outside test of the guards and bad input
- **Test:** `StoringFuzzTest`
- **Cost:** an ignore list and `m.tag` lose the fields that Matrix does not define

**How it showed.** Someone with two devices put `chat.harbor.read` with an unknown field 31 deep. She got 200, and the node exited.

**Cause.** The merge dropped the field, so the note could be read. But the request's own content went into the change for other nodes, two levels deeper, and the replicator parsed that in a timer that nothing guarded.

**Fix.** What goes to other nodes is made from the checked fields. The replicator's timers and receivers are guarded, for each user by herself.

**The same mistake elsewhere.** The new fuzzer found that `PUT` of `m.tag` stored any content, which `GET /tags` then gave back against the specification. It is now checked as a single tag is.

**A wrong guess.** The fuzzer hung in about one run of ten, which looked like a write that is never answered. A dump of the threads showed that one node had stopped: the test's cable could deliver a frame before the far node was told of the link.
