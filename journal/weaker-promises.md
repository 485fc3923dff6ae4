# The promises that had grown weaker, and the contradictions

An outside reader of `06b0d33a` listed 27 promises that were weaker than before or than the brief, and 20 contradictions. [The saved list](../audit/outside/PROMISES.md) has their words.
This entry says what became of each. It comes from reading the documents and the journal, and [the audit's verdicts](../audit/verdicts.md) say which promises were also tried. The list's ids are its own: older bugs have some of the same numbers.

## Weaker promises

| Id | Now |
| --- | --- |
| W1, W4 | Kept. A phone holds its own rooms, and opens each at its newest talk |
| W2 | Partly back: [KB7](bugs/kb7-stranger-brings-no-answers-in.md) |
| W3 | The causes that were found are fixed. [KB40](bugs/kb40-lab-gives-phones-the-whole-set-up.md) says which scenarios have run with phones as they really are |
| W5 | A phone still evicts what a server has signed for. [The known issues](../docs/known-issues.md#what-an-attacker-can-do) have what hostile badges can do |
| W6 | Kept. Harbor has no code only so that old programs run |
| W7 | The silent miss is fixed: [dg3](bugs/dg3-nobody-tells-the-phone-behind.md). The 15 minutes now apply only to a phone that has lost nothing |
| W8 | Open, and nothing has been tried. A mark is late, and never false |
| W9 | Back, up to the length of a sanction's lists: [R83](bugs/r83-ban-of-a-heavy-talker-hides-a-few-events.md) |
| W10 | Open, after an attempt: [KB5](bugs/kb5-two-bans-fall-and-talk-stays-withdrawn.md) |
| W11 | A server's restoring is what keeps a ban from costing talk, so it stays. The organiser's entry is [KB31](bugs/kb31-an-organiser-enters-a-closed-room.md) |
| W12 | Kept, with windows. Nothing has been tried |
| W13 | Back. The audit looks for private texts in the logs too |
| W14 | Open: [K27](bugs/k27-new-phone-posts-late.md) and [KB20](bugs/kb20-latecomers-among-strangers.md) |
| W15 | A phone now asks the servers in reach before it signs, and a server restores what it had: [cuts](../docs/cuts.md) |
| W16 | The sentences on a full node, a backup, threads and an interrupted `venue make` are back. A hosted device's chain is [K26](bugs/k26-chain-comes-back-too-late.md). |
| W17, W18 | One of several home servers with an old or empty disk no longer serves alone. The rest is [W17](bugs/w17-old-disk-signs-cuts.md) |
| W19 | A server restores what it had, and some more after a kick. The rest is [P2](bugs/p2-kick-drops-earlier-messages.md) |
| W20 | Kept. [P4](bugs/p4-order-across-hosts.md), [P30](bugs/p30-restored-node-adds-a-slow-clocks-error.md) and [P31](bugs/p31-restored-alone-after-a-jump.md) show that a node which must answer alone cannot do better |
| W21 | Kept. Those clients do so with any server |
| W22 | Open: [K21](bugs/k21-long-rows-miss-ten-seconds.md) and [P9](bugs/p9-wifi-mesh-chatters.md) |
| W23 | Open: [K20](bugs/k20-runs-of-losses-cost-air.md), [Y102](bugs/y102-wide-hall-costs-air.md) and [P10](bugs/p10-traffic-under-light-talk.md) |
| W24 | Open: [K3](bugs/k3-scenarios-left-out-of-ci.md) and [Y93](bugs/y93-summit-on-connections-ends-unfinished.md) |
| W25 | A lost store no longer costs hosted devices their keys. A lost disk still does |
| W26 | Mostly back. The rests are [R103](bugs/r103-late-deletion-is-withdrawn.md), [M101](bugs/m101-repeated-join-is-not-signed.md) and [R104](bugs/r104-invitee-cannot-read-a-racing-message.md) |
| W27 | A message's mark now waits for its file. Walkers still carry no files |

## Contradictions

| Ids | Settled by |
| --- | --- |
| X4, X5, X8, X9, X10, X14, X15, X17 | Mending the code. The older media paths still serve a file that is not deleted to whoever has its address, and the guarantees say so |
| X1, X2, X3, X6, X7, X11, X12, X13, X16, X18, X19, X20 | Mending the words |
