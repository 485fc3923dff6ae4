# sy1. A stranger carried only the end of a chain for which she had given a receipt

- **Status:** fixed
- **Found by:** an outside test of the core on phones
- **Test:** `DutyToCarryTest`, `OneLossTest`
- **Cost:** see [the decision](../duty-to-carry.md)

**How it showed.** Sixty messages got one receipt on a Wi-Fi with no server, and their writer's phone was destroyed. Through a second stranger the gateway got the last 16, and the room showed none.

**Cause.** Any Wi-Fi passed for near a server, where a custodian takes only the claimed event as cargo, and leaves the rest to be asked for. The gateway asked the second stranger, who had only the cargo, and then called the events delivered although it could not place them.

**Fix.** A Wi-Fi is near a server only if one is known there, and far from one the whole chain is cargo. That is only the quick way. The duty lasts until a server signs, which it does only with the event's past, and a carrier whose plea is in vain pleads for ever more of that past.

**What was weighed.** Making cargo of the whole past at every receipt is simpler. But a member has pulled days of it that the servers hold, and every stranger on her way up would fetch that.
