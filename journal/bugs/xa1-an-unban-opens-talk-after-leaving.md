# xa1. A ban and an unban give someone who had left a private room all the talk since she left

- **Status:** open
- **Found by:** an outside test of the core
- **Test:** none yet
- **Cost:** none

**What should hold.** Whoever left a private room reads it as it was then.

**How it showed.** Ben is in a room that is by invitation and not sealed (a public room that was closed). He leaves. The others talk and change the topic. Ben reads only up to his leave. A moderator bans him, and later unbans him. Ben now reads all the talk and state between his leave and the ban. The ban's `prev_content` also says `join`, where he had left.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `BodyBuilder.priorOfBan` walks back over the subject's own `LEAVE` (it needs her own `JOIN`), so the ban's `prior` is the join. `RoomView.departure` follows `prior` (`StateHistory.idReplacedBy`), and so takes the ban for the end of her stay.

**Fix to try.** Find the end of the stay from the subject's accepted membership events in order, and not along a ban's `prior`. The same for `wasJoinedAt`, `atHorizon` and `prev_content`. Bans that are already signed keep that `prior`, so mend the reader.
