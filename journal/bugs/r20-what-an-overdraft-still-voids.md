# R20. An overdraft still undoes those of its own badge's deletions and bans that nobody retains

- **Status:** partly fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `KeepTest.aModeratorCannotUndoHerBanAndHerDeletionByOverdrawing`; the limit, with no server: `RetentionTest.aModeratorCanUndoADeletionOfHersThatNobodyRetains` and `aThirdFlooderExceedsTheBudgetOfTheModeratorWhoBannedThem`
- **Cost:** an overdraft can cost each disk 1 MiB more for each gateway
- **Known issue:** a hostile moderator can undo those of her own deletions and bans that no server had, or that only a gateway had and that come after much talk of hers, by signing more than her badge may; revoke her badge with a history, which brings them back.

**How it showed.** These are the two cases that [retention](k1-r5-r6-overdraft-erases-what-others-rely-on.md) leaves. Neither is open to a badge that is revoked, or banned from the venue.

**Cause.** Each follows from the bound on a disk: whatever others have signed, one badge adds at most a fixed amount to it.

1. *A deletion that nobody retains.* Suppose that a rule never undid an accepted deletion. A moderator gives each of *n* separated nodes a different allowance of deletions. Each node sees an honest history, and accepts its own.
   When they meet they must agree, so each must store all *n* allowances, for any *n*. So convergence, a bounded disk and "never undone" exclude each other. The same holds for bans, and for her own messages.
   Storing only one deletion for each message does not help. Each node's allowance may delete other messages, so one badge would add an event for every message of the venue. Nor can moderators share that one: if all but one of them are then revoked, hers must still stand.
   So *k* moderators and *k* authors would cost *k*² allowances.
2. *A moderator's budget.* Suppose that whatever an attendee's cut keeps always stayed. Take *k* moderators, each alone on a node, and *k* others who give each of those nodes a different allowance of deletions and are banned there.
   Each node again sees an honest history. When they meet, each must store *k*² allowances for 2*k* badges. So a cost that is linear in the number of hostile badges needs some budget, and enough flooders can exceed any budget.

**Fix.** None exists for either in general. The budget's size is a choice: at two allowances it takes more than one hostile badge, or one that floods several of the moderator's devices while they are apart. A guest who relies on that many floods loses her invitations in the same way,
unless someone else retains them. A finer rule could drop only a retainer's heaviest authors, for a cost that grows as *k* log *k*. That would spare a light fourth badge, but not the flooders' own deletions, and was not built.

**The home server now retains them** (`ModerationRetainer`). The proof allows one trusted retainer, since it holds only one allowance of each badge. When a badge overdraws, the home server resolves each of its rooms as if it had not, and signs a `KEEP` that names the last accepted ban and deletion of each chain.

Retaining each act as it comes was the other choice. It would leave no moment in which a deletion is undone, but costs 2.5 kB of the home server's allowance and an event on every phone for each honest deletion. This way honest use costs nothing. The price is that a node which learns of the overdraft first shows the deleted message until the `KEEP` comes, and that her earlier talk in that room is retained too.

**Gateways now retain them too,** so it is enough that any server had the act. A gateway leaves to the home server what came from there, and retains at most 1 MiB of weight for one badge. Without that bound, a moderator who fed fifty gateways while they were apart would cost every node fifty allowances. What is left is what the proof above covers.

Two limits on that left deletions out ([vb1](vb1-overdraft-undoes-what-home-had.md)).
