# wz1. One of three home servers passed for level by the first other that it met

- **Status:** fixed
- **Found by:** the audit, in `keep --seed 9801 --homes 3`
- **Test:** `SiblingsTest.oneOfThreeIsNotLevelByTheFirstThatItMeets`, `butItWaitsNoLongerForTheThirdThanItWouldAlone`
- **Cost:** while one of three or more home servers is down, another that starts or wakes serves after 9.5 s, and not at once

**How it showed.** On a busy machine, a restarted home server answered without three messages that another had shown before the start.

**Cause.** The run's record was not kept, so this was found by reading, and reproduced in virtual time. A server was taken for proved once it was level with all that it had met, if one of them was whole. But that one may lack what a third holds, whose stream has yet to open.

**Fix.** Nothing is proved until it has met all the others, or has searched for 9.5 s. They are counted by badge, and no longer by stream.

**Not checked.** The audit's run was not repeated. It would also have failed if the server had reached no other within 9.5 s, and so served alone, as the guide allows.
