# K2 (R8). Any member could put a reply before the message that it answers

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `AnswersTest`, and `Promises.followsWhatItAnswers` in `ConvergenceTest`
- **Cost:** a change of protocol: such events are rejected, and a message in a thread waits for the thread's root. No event's bytes change

**How it showed.** A modified client signed a reply with the clock 0. Every node accepted it, and showed "Answer, Question". An edit, a reaction or a message in a thread could be misplaced in the same way.

**Cause.** An event's time depends only on its own chain, because another badge's event may turn void and never reach every node. Nothing compared it with the target's. A thread's root was not even a need.
The model's check had been loosened to ask this of honest authors only.

**Fix.** A message, an edit or a reaction that is not ordered after its target and its thread's root is `BAD_TARGET`. The root is now a need, so that the verdict does not depend on what has arrived, and an
honest author passes its time as it does a target's. The model's check holds every accepted post to this again, now with roots too, and its hostile author writes in threads.

A redaction is not held to the rule. It is no line of the timeline, and a moderator must be able to delete a message whatever time it has.
In a room that hostile badges have taken to the last possible time (protocol 9.2), a reply that cannot pass its target is refused openly.

The two reproductions, which tell one story, are now the first case of `AnswersTest`. It fails on the old code and passes on the new.

**Review.** Of 1,575 honest histories that `6803a93` wrote, none has an event that the new rule rejects as too early or leaves waiting. Without the check of targets, two cases of `AnswersTest` fail.
