# xa1. A ban and an unban give someone who had left a private room all the talk since she left

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `FormerMemberTest.aBanAndAnUnbanShowNothingFromAfterHerLeave`
- **Cost:** A node indexes the joins and leaves of each room in which a ban is read

**What should hold.** Whoever left a private room reads it as it was then.

**How it showed.** Ben is in a room that is by invitation and not sealed (a public room that was closed). He leaves. The others talk and change the topic. Ben reads only up to his leave. A moderator bans him, and later unbans him. Ben now reads all the talk and state between his leave and the ban. The ban's `prev_content` also says `join`, where he had left.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `BodyBuilder.priorOfBan` walks back over the subject's own `LEAVE` (it needs her own `JOIN`), so the ban's `prior` is the join. `RoomView.departure` follows `prior` (`StateHistory.idReplacedBy`), and so takes the ban for the end of her stay.

**Fix.** Bans that are already signed keep their `prior`, so the reader was mended. In `StateHistory`, a ban replaces the last of its subject's joins and leaves that follow from its `prior` and are ordered before it. The end of a stay, the state at that point and `prev_content` all go by this.

**What failed.** That alone left the leak when the moderator had not heard of the leave, since the ban then withdraws it. So `RoomView.endOfStay` also ends the stay at a withdrawn leave. Taking simply the subject's last join before the ban was weighed and dropped: a stale join from before a kick would open the room again.

[xh2](xh2-a-stay-ends-at-its-later-end.md) has the other ways in which a split ends a stay twice.
