# uf1. In a crowd on Bluetooth broadcasts, a query stopped at a hub that was a stranger

- **Status:** fixed
- **Found by:** an outside test of sync, on real processes
- **Test:** `StrangersBetweenTest.aQueryCrossesACrowdsHubToAGatewayThatFewHear`
- **Cost:** there, a sweep that only a stranger has answered is followed by one more, which the hubs pass on. Until the first such search the phone says that it is catching up, which among 500 is about four minutes

**How it showed.** Twenty strangers stood in a hall, and three of them heard an online gateway. Phones that joined a room, or had lost their stores, had none of its 20 messages after three minutes, though their own talk reached home.

**Cause.** To spare a crowd's air, only a search goes on over a second broadcast. A phone searched when it knew that a tree led to a server, and broadcasts make no tree. So it took its hub's word, and never searched.
A wiped phone also learnt of its rooms before it knew itself to be partial, and so did not mark them.

**Fix.** A room that was never fetched, and all the topics of a phone that started empty, are searched for at once. Otherwise, if the hubs lead to a network, a search follows a stranger's answer after half a second for each neighbour. So a crowd of any size makes two a second for each topic.
With no network, every fourth sweep of a room is a search. Rooms that were begun before the phone knew itself to be partial are marked when it does.

**Tried and dropped.** To count the stranger's answer as a failure made each phone ask again within a second, all at the same time. That was blamed for a collapse of `keynote-narrow`, wrongly: no phone is partial there, and the run was the same without it.
