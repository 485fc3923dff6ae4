# RG13. When heavy talk set in, copies of other rooms held up the subscriptions that would end them

- **Status:** partly fixed
- **Found by:** the project's own tests ([RG1](rg1-gates-missed-since-the-fixes-to-sync.md))
- **Test:** `BasinTest`; expected to fail: `BasinTest.allThatHoldsForPhonesThatStartWithOnlyTheirOwnRooms`
- **Cost:** a child that does need every room gets those of the first three round trips late, by name. A node sends each peer one more stand when heavy talk begins and when it ends. Flooded sweeps wait until five minutes after heavy talk. On lossy connections a keeper is first asked about 8 s later, if a relay has had news to give
- **Known issue:** On a full channel of lossy Bluetooth connections, over a tenth of a small room's messages can take more than 10 s, among phones that hold only their own rooms.

**How it showed.** Some rooms had 87 to 89% of their talk in time, for a limit of 90. All of the late talk was of the ten seconds after the load began.
Over ten seeds the mean p90 had moved from 6.0 s at `06b0d33a` to 6.7 s. Which change moved it was not found.

**Cause.** Under light talk a child subscribes to everything. A parent knew after 2 s that the talk was heavy, and sent 1,200 unwanted copies in the six seconds until its children's word got through them.

**Fix.** The parent holds those rooms back meanwhile (`TreeForwarder.isAboutToDrop`).

| Each by itself, on 12 seeds | Mean p90, s | Misses |
| --- | --- | --- |
| No change | 6.7 | 2 |
| Sweeps of rooms wait 15 s | 6.3 | 1 |
| Heavy talk is noticed within 2 s of its rate | 6.0 | 1 |
| **The parent holds back** | 5.5 | 0 |

By itself that starved phones two hops out for 50 s, in the runs with own rooms. They no longer heard enough to call the talk heavy, and never joined the tree. So a stand now tells of heavy talk.

**Joins.** The test's last step has 16 phones join a room while their hall is apart. The catch-up ranges from 0 to 40 s, for a limit of 30, by how much spare air had brought them before. `06b0d33a` misses a limit on 3 of the 16 seeds after the test's ten.
A late phone makes three trips of up to 14 s each through strangers, while each new peer lists its whole store for it.

| Trial, on 16 or 24 seeds | Mean catch-up, s |
| --- | --- |
| No flooded sweeps at all | 21 |
| A sweep starts over at a new parent | 22 |
| A joined room opens with 16 sums, or 40 | 21, 23 |
| With 40, and no store sweep while a room is unproved | 21 |
| A relay also asks a peer that reads the room | 18 |
| A node with several new peers ends a flood | 14 |
| And it sweeps no store | 14 |

A form of the last was kept (`Mesh.isReforming`). Floods also wait until five minutes after heavy talk, since they took a third of the air while its backlog flowed.
Neither gives this limit any slack, and the differences above are near the noise. One to five of the test's ten seeds missed from one draw to the next, so those that pass do so partly by chance.
Of the last three variants, the one was kept whose only miss is a seed that had missed before.

**The late joins had a cause of their own.** With no server, a relay sent a query up to the Wi-Fi's hub, which tried one child, and then tried a child of its own. That took 8 to 15 s, and a sweep needs two such trips. All the while the relay held the missing events itself.
Now a relay that has missed nothing answers an urgent query at once if it holds more (`Responder.hasNewsFor`). It answers as a stranger, so the next sweep still looks for a keeper.

| Each by itself | Seeds | Mean catch-up, s | Worst, s | Misses |
| --- | --- | --- | --- | --- |
| Without it | 12 | 17 | 37 | 2 |
| Any relay answers any query so | 21 | 12 | 44 | 2 |
| Only one that has missed nothing | 21 | 12 | 26 | 0 |
| **And only an urgent query** | 21 | 10 | 29 | 0 |
