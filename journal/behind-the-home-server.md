# Knowing that a node is behind the home server

**The problem.** A sound gateway's internet came back for a moment during a backlog. Two minutes later it said that it had caught up, with 259 of 900 messages. `venue revoke --history` trusted it, and withdrew 641 that the home server held.

The home server's count was kept only by a node that *might have lost* events ([P37](bug-p37-gateway-forgets-what-the-home-server-has.md), [N114](bug-n114-gateway-without-its-keys-forgets-the-count.md)). Four reviews had each added a condition to that guess. It was also ended by the one stocktake that a node makes after its start, which a gateway that has run for a day finished long ago.

## Options

| Option | Result |
| --- | --- |
| Keep the count on every gateway, and change nothing else | It does not work. The old stocktake ends the count at once. A gateway with an upload of its own also holds more than the home server counts, so no total shows its lack |
| Count every node as behind from each new stream until it has compared | It is simple, but a line that opens and dies would stop moderation at a gateway that lacks nothing |
| **Count it as behind from the first evidence, until a new stocktake with the home server is done** | Chosen |

## The rule

`HomeLag` takes three things as evidence, all from the home server's stream: a range in which it counts more, an event that it names and that is not held, and a catch-up that it sends. Each reopens the stocktake. The store notes the state in the node's next commit, so a restart keeps it.

- This stocktake ignores what the node holds besides. So a gateway no longer waits for its own upload, which the old one did.
- A new stream also begins a stocktake, but one that only holds up cuts while that stream is open. That covers a snapshot with any clock ([N115](bug-n115-wrong-clock-ends-a-bans-wait.md)).
- Without the internet, the hash that came with the count can still prove that the node has those very events.
- A gateway signs no cut for as long as it is behind. A phone may never be online again, so it waits for 15 minutes.

`Readiness` lost its guesses `mayHaveLostEvents`, `trailsHome`, `isNew` and `awaitsWhatHomeCounted`. The cost is one question and one sketch on the internet after each catch-up.

**What failed.** The phone's 15 minutes first ran only while it had no stream. A line that connects and carries nothing stopped that clock, so they now run from the last event of the catch-up.

The proof ends a second or so after the last event has come. A moderator who banned a flooder just then was refused for nothing (`HeldUpTalkTest`), so such a request now waits for up to 5 s while the home server is heard (`RequestQueue`).
