# R87. An upgrade from a build of schema 6 to 8 can undo one of two concurrent changes of levels

- **Status:** no fix exists
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** none, since no release is affected
- **Cost:** none

**How it showed.** `b74c21f4` wrote 6,000 random histories of honest users, full of splits and changes of levels, and today's rules judged them. 29 accepted messages were withdrawn, 80 came back, and 625 changes of levels were overruled.
Without the fixes of [R82](r82-level-lost-without-a-demotion.md) and R84, it is 25 messages. Of 6,000 histories that `6803a93` wrote, no accepted event was rejected.

**Cause.** Those builds merged concurrent changes, but signed many in the older form. The fix of [R67](r67-upgrade-restores-undone-demotions.md) has that form replace the table again, as it did in `6803a93`.

**Fix.** None exists. Both builds sign the same bytes for the two changes in the test, and show different levels. Every node must judge the same events alike, whichever build it was upgraded from, so only one of the two can be kept.
It is the one that all earlier builds showed.

**Review.** A second reader looked for a way round that argument, and found none among the rules that judge these events.

- *Keep the talk that either build accepted, and choose only the levels.* The same bytes defeat that. Let one change promote a moderator while another drops her, and let her ban someone. One build showed the ban in force, and the other accepted what its subject said next.
  To keep that talk would lift a ban that stood, and the subject could go on signing under it.
- *Let each node remember which build wrote its store.* A new node has no such store, and would then differ from it for good.
- *Let the organiser sign which build the venue ran.* That is no longer the same set of events, so the argument does not exclude it. But it is right only if no node of the venue ran the other build, and the organiser must do it before any node is upgraded.
  Every node would have to carry the rules of those builds as well, with the faults that R82 and R84 mended. It was not built.

**No release is affected.** `6803a93` wrote schema 5, and `97b06091` schema 9. So the test that was expected to fail, and the known issue, are removed. No code served this case alone.
