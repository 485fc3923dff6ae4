# A guest's keys and her tokens are kept together

## The problem

A host had a stock client's salt in its store and in `hosted-devices`, but the token's hash only in the store. So a start could keep her keys and lose her tokens. Her badge then had to open the keys, and so did any copy of it ([cl2](bugs/cl2-a-copied-badge-reads-past-talk.md)).
Heirs, ten minutes of grace, takeovers with a bound on what they read ([ve1](bugs/ve1-faults-of-taking-a-device-over.md)) and a list of stale secrets ([ui3](bugs/ui3-older-store-undoes-a-sign-out.md)) all followed from that. Each fix had bred the next bug, and two tests stayed expected to fail.

## The rule

One record for each user has her devices, each with its salt and the whole hashes of its tokens and password. It has a version and a checksum, and is written whole to the store and to the file. Every reading merges the two.
A badge alone then never has to stand in for a token, and makes a new device. The price is that whoever loses both token and password loses her earlier private talk, as a browser does that loses its storage.

## What was weighed

**Which copy wins.**

| Option | Result |
| --- | --- |
| The higher revision of the whole record | After both copies are lost, she may sign in before the operator restores. Her new record would win, and the backup's keys and tokens would be thrown away |
| A version vector for the record | Right, and more than is needed |
| **The higher revision of each device, with all that opens it** | That case comes out right, and keys and tokens still go together. A new password raises the revision of the device that had the last. No device is ever removed, or an older copy would bring it back. The allowance bounds their number |

A revision is the wall time, or one more than the last. Revocations are a set that only grows, and raise no revision: to note one in an older store must not make that store's tokens win.

**A new password of the host.** It must end all tokens, and yet the badge with an old token must open the same device. The hashes were already made with the hash of the host's password, so each device now keeps that beside them. The form of the hashes stayed, which let the stored tokens migrate as they are.

**A token whose enrolment went with the store.** The record has the enrolment without the name, so the device cannot sign until another node brings it back.

| Option | Why not |
| --- | --- |
| Keep the name in the record | A standby's file would keep it after an erasure |
| Always 401, as before | A client may drop the token seconds before it works again, and with it her talk |
| Always 503 | A bot at a gateway that is cut off would never sign in again |

So it is 503 while the host is catching up, and otherwise 401 with `soft_logout`. A sign-in that resumes brings the enrolment too. The device then signs on a chain that the store may have lost, as it always did after an older store, and the same guard makes it wait.

**Giving a device again.** A bot that signs in at each run must not spend its badge, so someone without private talk is still given a device again. The first draft asked the history whether she had any. But a host that has lost its store says no, and would have given a copy of the badge a device whose talk came back a moment later. So only devices of the present run are given again. That costs such a bot up to four devices for each start of the host.
That left a split within one run: her first join of a sealed room, and posts to one of her 32 devices, are beyond it while that device is given again. [A later rule](#two-holes-that-were-left) ends that.

**Refusing.** Anyone else is refused at 64 devices, which cost about half of a badge. At 32, the number for giving again, scripts that work today would have been refused soon after the upgrade.
The first draft counted the devices of earlier releases too. The recorded folder showed what that does: a script whose device had been taken over was signed out by the upgrade, and then refused for good.

**Browsers.** Their tokens are in the record, so that an older store brings none back. Only their logouts wait for the file. A login that is lost costs nothing, and thousands at once would have had the whole file written again and again beside the store's commits.
One record for both kinds opened a hole that two notes had not. A device's id has 24 bits of its key's hash, so a copy of the badge could find a browser's key with a hosted device's id, and resume with that browser's token. Such a login is refused.

## The migration

`EarlierNotes` reads the old notes and the old file into the record, with the revision 1. What a restore finds in the old form has no tokens, and gets 0.

| What was stored | Becomes |
| --- | --- |
| Tokens and passwords | The same. Those that the old file knew to have ended are left out |
| An heir | A fixed list of keys that the device also reads with |
| A device that the old program would have left to the badge for good: one of `06b0d33a`, one whose tokens were lost, one from a backup | Claimable once, until its own client calls |
| The ten minutes after any start | Nothing |
| A device that was taken over after its user had joined a sealed room | Signed out. Only the host's care had kept its earlier talk closed, so its last holder loses what it read there |

`OldGuestsIT` opens a folder that `7a7a5428` wrote, with each of these. `SignInFaultsTest` draws sign-ins, logouts and passwords against nine kinds of fault.

## What a second look found

| Fault | Cause | Mended by |
| --- | --- | --- |
| With both copies lost, an old backup was restored and then a new one. Her token stayed dead, and her badge alone read her talk | A migrated login and a restored old one both had the revision 0, and a tie goes to what is there | The migrated one has 1 |
| After a new password of the host, the answer to a resume was lost. She had no secret left, and so had lost her talk | The write of the new token dropped the lapsed secrets | The secret that resumed is kept, for resuming only, until a client calls. That call is answered once this is written |
| A guest of `06b0d33a` called while the store was full. Once it had room, a copy of her badge claimed her keys | The claim's write was refused, and her session was cached | The host also remembers the claim until it stops |

A browser's tag meets that of one of her hosted devices by chance once in 16 million for each. The app makes a new key at each sign-in, so the next try works.

## Two holes that were left

**The split within one run.** `7a7a5428` had it too, since it closed only the talk of a join that it had seen.

| Option | Why not |
| --- | --- |
| Give no device again | It spends the badge of every script that signs in at each run |
| End the device when a join from before the giving arrives | It trusts the joining device's clock, and an honest holder loses the private talk that she has had with it |
| Read only what is dated after the giving | It trusts the writers' clocks, and leaves the rest of the split's talk open |
| Enrol a fresh key at each sign-in, but publish it only once private talk begins | Exact, but a session would change its device midway |
| **A device that was given again reads only the sealed rooms that no other device of hers has entered** | Chosen. It needs one bit in the record and no clock |

In a room that it has entered itself, it reads what any new device that accepted the invitation would be granted. The price is that a script with 32 devices reads a room that its user joins from elsewhere only from its next sign-in on.
One moment is left. If the copy has itself accepted the invitation, and the split's talk reaches its host before her own join does, it reads that talk until the join comes.

**A lost answer with a new password.** The app resumes with her last password, draws the next with the new token, and throws the token away. The host took that call for proof that a client had a secret, and dropped the last password. The known issue named only a new password of the host, but the test showed the same loss without one, since a drawn password replaces the last.
Both have one rule now. The secret that resumed goes on resuming until a client has shown another, and the call that draws a password shows none.

## What it cost

The change was expected to delete some 400 lines more than it added. It adds about 200 to the product: the migration alone has 260, and the codec and resuming are new. The gain is in rules. No timer is left, no device changes whose keys it reads with, and no reader needs a bound.
