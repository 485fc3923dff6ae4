# Finding out what is missing, and catching up

Figures are from the simulator, mostly of one to four seeds, taken while the design moved. [The baseline](baseline.md) has the settled ones. How a difference is found has [its own page](reconciliation.md).

## What "settled" means

Honest clocks follow the fastest phone, so an event's clock does not say that it is old. A digest therefore covers the gaps between the speaker's own recent arrivals.

- **Wrong guess:** that a salt for each digest is cheap. Each listener then hashes all that it holds for each beacon, and `summit` did not get through its warm-up.
  Now one digest in 32 has a fresh salt, and the rest use kept sums.
- **Wrong guess:** that asking about the digest's range is enough. The last ten seconds before a split healed lay outside it, and held 40 phones up for
  another 30 s. A large difference now asks about everything.

## One radio is the limit

2,000 events take one phone 40 s, on a channel ten times as fast. So listings name deputies. At first a deputy had to be known for 60 s, and
`newcomers` failed as real processes, which settle for 20 s: 75 s and 116 s against 60. Now a deputy need only have been there before the asker, and
the speaker takes over what nobody sends. The same scenario as processes then took 17 s and 26 s.

## Bugs that kept events from a node

| Seen as | Cause |
| --- | --- |
| A wiped home server stayed at 483 of 689 messages | An event came just before its enrolment in one group. It was parked after the enrolment had freed the parked ones, and counted as at hand for ever |
| Newcomers fetched the history twice, and were told "no such room" | The listing of enrolments was lost, and the events overflowed the parking place. Enrolments are now asked for by device, and "behind" follows the last digest, not the list of requests |
| Two nodes had not agreed after 300 s | A hub that was following parents, two at a time, called that a catch-up, and so would not say what it held |
| Live talk waited up to 39 s | What it needed was asked for at the back of the backlog. Three levels of needs now go first |
| Live talk still waited over 10 s, on 2 seeds of 60 | Its need was part of a half-solved mix, and waited three times for the rest. Urgent needs are now asked for plainly |

## Receipts

A signature for each receipt would be 64 bytes on a message of 170. A MAC under the two devices' Diffie-Hellman secret is 6, and needs no handshake.
The home server's word must cross the mesh and may be carried, so it is an ordinary signed event. It names only the last event of each chain, and is rationed.

## A restart in the middle of a recovery

The audit (seed 22) wiped a phone, let it fetch 659 events in under 2 s, none of them its own latest, and restarted it alone. It remembered that it was catching up,
yet signed once the 9.5 s hold was over, and its post came before eight of its earlier ones for good. What neighbours had recalled had ended with the process.

Refusing whenever a recovering node is alone would silence a new phone that has never met anyone. So `Recovery` now also notes on disk that it saw gaps, and a node
that starts with that note refuses until it has compared again and caught up, or stalled for 60 s. The price: a new phone that restarts during its first catch-up,
and is then alone, cannot send either.

That was too narrow: a phone that was cut off half way, and did *not* restart, signed once its recall had lapsed. Now one rule covers both. A recovering node that
has seen gaps goes on recalling, and signs when its latest events are back. Asking every half second for ever broke the idle budget on fuzz seed 109; it is now every 8 s, and only in company.

## Knowing that it has caught up

The audit's seeds 21 and 23 caught a wiped and a restored phone each lacking an old event or two, and not saying so. The node had taken *any* digest as a comparison,
and then went by counts. But the first digest may not have come yet, it leaves out what is recent, and two events gained hide two lost.

Waiting a fixed time after each start would have hidden both cases and proved nothing. Instead a `Stocktake` crosses off ranges whose hash matched, or whose listing has been fetched,
until none is left. In a quiet hall the hub's next beacon does that, at no cost. A neighbour who lacks much itself proves nothing. A wiped node waits 20 s more, for a holder who was
itself just starting. Bans after a lost disk wait for the same proof, and so do hosted devices, which nobody recalls.

The fuzzer, with its exclusions lifted, found three more ways for a wait to run out while nobody could have told the node anything: a failing disk, a pause, and a first answer
from a neighbour as empty as itself. Such time no longer counts, and a wiped node holds its sends for the whole 9.5 s.

A second reading found that both the proof and the recall were for good. A wiped phone that first met a neighbour who knew nothing of it was level, and had been
told that it had no events. When a holder came, it signed in the middle of the catch-up, and forked. Now gaps that appear during a recovery suspend the proof, and renew
the recall. Renewing it at every gap was rejected: nobody answers a hub that lacks none of its own events, so a wiped one would be mute for its whole catch-up.

## A damaged answer to recall

In the audit's seed 8104 a phone that was only restarted refused lawful posts until 13 s after its start. That is how long `Recall` believes a name whose event does not come.
Frames are not recorded, so the source of that name cannot be proved. `OwnEventQueryTest` shows that damage is enough. It flips each bit of a real exchange on a unicast link, as that phone's was:

| One flipped bit in | Before | Now |
| --- | --- | --- |
| an answer with two names | 64 of 160 make a whole disk wait | none |
| the question | 55 of 136 let an **old disk sign early** | none |

The second row was not looked for, and is worse. With the asker's name damaged, the peer says truly that it holds nothing of that device. A unicast answer named nobody, so the asker took it for its own.

Can it happen with no damage and no liar? I read the paths, and found none. A holder names only placed events of the very device that asked. An own event leaves only once it is durable,
and a start loads the hints of all that is held, an overdrawn badge's too. An answer that reached the wrong peer would have done it, but the links give a new peer a new number. That is now harmless anyway.
In the record, the phone's two successes just before the first refusal were repeated transactions, so it had signed nothing since its start.

| Option | Why, or why not |
| --- | --- |
| **The answer names the asker and has a checksum** (chosen) | 4 bytes an answer, and 4 to 8 more on a unicast link. Damage becomes loss, which recall must bear anyway. No wait is shortened |
| Believe a name for long only with its signed event | That would stop a liar too. But the event may take many frames, on a lossy link, and an old disk would sign if they were late. It trades 13 s of "try again" for a fork |
| Believe a name that two answers repeat | There may be only one holder, and a liar can say it twice |
| A checksum on every frame | Every message would pay for it, and real radios have one already |

A liar can still do what the damage did. [SECURITY.md](../SECURITY.md#not-defended) has the bounds. Only the 13 s has a test; the others are read from the code.

## A name that nobody holds
In [the audit](../audit/README.md), a guest's first message was refused for 95 s, a moderator's bans for 110 s, and two nodes that held everything said "catching up" for over 80 s.
We first suspected the stocktake. But it had ended: the guest's host had already signed for its other rooms. The records fit one name of an event that never came.
It is asked for ten times, which takes some 95 s on Bluetooth, and is a known gap for 120 s. Frames are not recorded, so a damaged frame is the likely source and not a proved one.
`DamagedNameTest` gets such waits from one false name.

| Option | |
| --- | --- |
| A checksum on every frame | Costs air on links that have their own, and does nothing about a liar |
| Stop waiting when the catch-up has brought nothing for 20 s | A real event that is slow to come would then be forked |
| **Ask the one who named it for a sketch, and forget the name if that does not have it** | Chosen. The wait ends on evidence. A forged sketch can end it too, as it can end a stocktake |

A name whose speaker has left still stands for two minutes. It held up bans for all of that on a phone in its first ten minutes, because `Leftovers` counted only after a lost disk,
and every repair on a lossy link renewed the wait. Now they count after any start with an empty disk, so that wait is the promised minute.

Guests still wait as long as a host that lost its disk really takes to catch up: up to 112 s for 1,500 events on a lossy Bluetooth link. That is unchanged.

## A fork that lasted
A device that had forked went on from one branch, so a node that was catching up could show its new messages without the other branch, for good (seed 9101).
Any event may name others in `after`, and for a message that changes no verdict. So the next message names the loose tip, once, for 21 bytes (`Branches`).
A state event does not: for it, naming is citing. Finding the tips reads the user's events in the room, so it is done once after a start, and again only if an event of that device comes from elsewhere.
What the device says before it holds the other branch can still be shown without it. Nothing can mend that.
