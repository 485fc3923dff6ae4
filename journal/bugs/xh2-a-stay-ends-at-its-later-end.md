# xh2. A stay that a split had ended twice was read up to the later end

- **Status:** fixed
- **Found by:** a review of the fix of [xa1](xa1-an-unban-opens-talk-after-leaving.md)
- **Test:** `FormerMemberTest.herStayEndsAtTheFirstOfTwoEndsInASplit`, `soItDoesAtALeaveThatComesAfterTheKickWhichWithdrawsIt`
- **Cost:** a former member's first reading of a room reads the events about her, and the node keeps them for 4,096 such pairs. The index of all joins and leaves in each room with a ban is gone. If a ban withdraws both her leave and her return, she reads only up to the leave

**How it showed.** One moderator kicked Ana from a private room. Another, who had not heard of it, banned her later. After an unban she read what was said between the two. The test also showed that someone who had left read on up to a kick whose author had not heard of that.

**Cause.** The end of a stay was found by walking back from her present membership, which passes only the end that the state goes by. The fix of xa1 had added one case, a leave before a ban.

**Fix.** `RoomView.endOfStay` takes the first leave, accepted kick or accepted ban that replaces a join of her last stay. A leave counts whatever its verdict. A kick that the rules refuse does not, or anyone could shorten what she reads.
