# uf1. In a crowd on Bluetooth broadcasts, a query stopped at a hub that was a stranger

- **Status:** open
- **Found by:** an outside test of sync, on real processes
- **Test:** expected to fail: `StrangersBetweenTest.aQueryCrossesACrowdsHubToAGatewayThatFewHear`
- **Cost:** none. With the patch: there, each sweep that only a stranger has answered is followed by one more, which the hubs pass on

**How it showed.** Twenty strangers stood in a hall, and three of them heard an online gateway. Phones that joined a room, or had lost their stores, had none of its 20 messages after three minutes, though their own talk reached home.

**Cause.** To spare a crowd's air, only a search goes on over a second broadcast. A phone searches when it knows that a tree leads to a server, and broadcasts make no tree. So it took its hub's word, and never searched.

**What the patch does.** If the hubs' partition is that of a network, or the room has never been fetched, a stranger's word counts only after one query that the hubs may pass on. That holds for the user's invitations too.

**What the patch leaves.** In such a crowd with no network, a member behind another hub is not asked about a room that the phone has fetched before. To ask always would double the sweeps' share of a crowd's air, and was not tried.
If the one search fails, as it did on one seed of nine, the next comes two minutes later. A wiped phone that learnt of its room before it knew itself to be partial does not mark the room meanwhile.

**Why it is open.** The change redraws the lab's gates. Together with other changes it made `keynote-narrow` collapse, and `keynote-hall` and `changeover` miss narrowly, and there was no time to part them. It is kept in [a patch](pl5-keep-looking.patch).
This change is the likeliest cause of the collapse, since each of 500 phones asks again for its own topic. Without it, and without changes to the elections, `keynote-narrow` passed. With it, the outside test passed among 8 and 20 strangers.
