# Knowing that a node is behind the home server

**The problem.** A sound gateway's internet came back for a moment during a backlog. Two minutes later it said that it had caught up, with 259 of 900 messages. `venue revoke --history` trusted it, and withdrew 641 that the home server held.

The home server's count was kept only by a node that *might have lost* events ([P37](bugs/p37-gateway-forgets-what-the-home-server-has.md), [N114](bugs/n114-gateway-without-its-keys-forgets-the-count.md)). Four reviews had each added a condition to that guess. It was also ended by the one stocktake that a node makes after its start, which a gateway that has run for a day finished long ago.

## Options

| Option | Result |
| --- | --- |
| Keep the count on every gateway, and change nothing else | It does not work. The old stocktake ends the count at once. A gateway with an upload of its own also holds more than the home server counts, so no total shows its lack |
| Count every node as behind from each new stream until it has compared | It is simple, but a line that opens and dies would stop moderation at a gateway that lacks nothing |
| **Count it as behind from the first evidence, until a new stocktake with the home server is done** | Chosen |

## The rule

`HomeLag` takes three things as evidence, all from the home server's stream: a range in which it counts more, an event that it names and that is not held, and a catch-up that it sends. Each reopens the stocktake. The store notes the state in the node's next commit, so a restart keeps it.

- This stocktake ignores what the node holds besides. So a gateway no longer waits for its own upload, which the old one did.
- A new stream also begins a stocktake, but one that only holds up cuts while that stream is open. That covers a snapshot with any clock ([N115](bugs/n115-wrong-clock-ends-a-bans-wait.md)).
- Without the internet, the hash that came with the count can still prove that the node has those very events.
- A gateway signs no cut for as long as it is behind. A phone may never be online again, so it waits for 15 minutes.

`Readiness` lost its guesses `mayHaveLostEvents`, `trailsHome`, `isNew` and `awaitsWhatHomeCounted`. The cost is one question and one sketch on the internet after each catch-up.

**What failed.** The phone's 15 minutes first ran only while it had no stream. A line that connects and carries nothing stopped that clock, so they now run from the last event of the catch-up.

The proof ends a second or so after the last event has come. A moderator who banned a flooder just then was refused for nothing (`HeldUpTalkTest`), so such a request now waits for up to 5 s while the home server is heard (`RequestQueue`).


## Doubts that did not end

[The audit](one-audit.md) saw a gateway say at rest that it was catching up, from at most 383 s until it was killed at 409 s. Had that been `HomeLag`, it could have stopped moderation, so each suspect got a story on the virtual clock (`HomeLagEndsTest`, `DamagedNameTest`).

| Suspect | Before | Now |
| --- | --- | --- |
| The home server is wiped or restored after it has counted | A ban 10 s after its return | |
| What was lacking is forks, and events that are never placed | 26 s, with the catch-up | |
| The home server is full, or talk never pauses | 27 s | |
| A neighbour keeps counting or naming events that do not exist | 27 s and 41 s | |
| What was lacking is void at the gateway | 48 s | |
| The same, and the home server is full | **No ban in 10 minutes** | Within 2 minutes |
| One flipped bit raises a count on the radio | Bans work, but **"catching up" for the whole 2 minutes** | Within 45 s, the limit for a damaged name |

- A full home server cannot store the proof of an overdraft, so it goes on listing what the gateway will never store. `HomeLag` no longer waits for an event that the node has spurned.
- `Shortfall` dropped a damaged *name* when its speaker showed what it held, but kept each speaker's highest *count*. That proof now drops the count too.

The last row fits the audit's case: one node, at rest, level with all others, on radios that damage 0.2% of frames. The run kept no frames, so this is a match and not a proof.
A damaged frame still raises a doubt until its speaker has answered, and the audit fails if it reads the node just then. Only a checksum on every frame would end that. Real radios have their own.
With both changes and its first checks, the audit passed a new seed, 15, run once with 50 s of faults, and without the long pause, backups and revocations.
