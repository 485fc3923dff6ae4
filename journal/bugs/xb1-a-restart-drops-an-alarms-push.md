# xb1. A restart dropped an urgent announcement's push

- **Status:** partly
- **Found by:** an outside test of the clients
- **Test:** `NotifierTest.anAlarmThatRunsAtARestartIsPushedAndTakenBackAndOneThatHadEndedIsNot`
- **Cost:** A start pushes each running alarm of the last six hours again. Browsers drop the repeat

**How it showed.** An alarm reached the home server late, and the server was restarted while it held the push back. The alarm ran on, and was never pushed.

**Cause.** Late news waits in memory, and a start took every running alarm for pushed.

**Fix.** A start treats each running alarm as late news, and pushes it once the server has caught up.

**What failed, and what is left.** Mentions and private messages that are held back at a restart are still not pushed. That needs a stored mark of what has been told.
