# A poster admits people

**The problem.** FOSDEM has no registration, and Harbor admitted nobody without a personal code. A server must now issue badges with nobody watching, and with no internet. A user is a number below 65,500, so two people who get one number are one user, and chance cannot keep them apart.

## What a server can know

A disk that was put back from an image looks exactly like one that lost its power. A set-up folder that is copied again after a loss looks exactly like a first start. So a server that is alone, and issues in the one case, issues the same numbers in the other. The same holds for two servers that lose both disks. Every design below is a choice of what to give up.

| Option | |
| --- | --- |
| A ledger on the disk and a random start, as the desk has | Works alone. Two runs of 1,000 badges in a range of 6,400 overlap with a chance of about 30% |
| The same, and tell a restored file by its inode and times | Misses a disk's image, a virtual machine's snapshot and a fresh copy of the set-up folder |
| Numbers by the clock | 2,000 in two minutes for three days are four million numbers. A Raspberry Pi's clock also goes back at a power cut |
| Any other node holds all but the last few issuances, and a restart skips that many | After the loss the server may meet another node than the one that holds them |
| A majority of the servers grants numbers | With its own disk not counted, a gateway beside one other and no internet has no majority. That is the very case to serve |
| **Each lot of numbers has one fixed witness** | Any two servers that share a lot can admit people. In a split, only the lots of the witnesses in reach are of use, so numbers are set aside generously |

If two pairs of servers can each begin without the other, they must use different numbers. That is why the witness belongs to the lot, and not to the server.
Only the last was built. The figures in the others are arithmetic.

**No run reads what it may give from a disk.** It claims, and keeps its stock in memory. That one rule covers a kill, a wipe, a backup, an image, a standby and two copies of a folder, with no case for any of them.

## When both of a pair forget

Two servers whose data was emptied or restored together gave numbers again, with no warning. The property test let only one server lose anything at a time.

**What cannot be mended.** Take two worlds. In one, two servers start for the first time, from the files that `venue make` wrote, and reach nobody else. In the other they have given badges, lost both whole disks, got the same files again, and reach nobody else. Every byte that they can read is the same, so they do the same. They must admit people in the first, so they do in the second, from the same lot. Two images that are put back together look like a power cut in the same way. Only something outside both disks can tell the worlds apart.

| What is outside | |
| --- | --- |
| An organiser's word at each first start | It is a second step for every poster and every spare, and whoever repeats it after a loss has the same fault. For images, she would have to give it after each power cut too |
| The word of every other server | A spare that is in its box, or a home server beyond a dead line, would keep the poster shut |
| The clock: a lot can be begun only before some hour, and used only after it | Nobody could try the poster, a server that is set up on the day would need a new lot, and a Raspberry Pi's clock goes back |
| **The set-up folder, if only the data is lost** | A ledger beside the lots copies each claim of the server's pairs. If the store lacks one, the server signs it again, a witness as a reminder, so the partner learns it too. Nothing is refused |
| **Any guest of the lot** | Her enrolment is on phones and in her browser. A number that is someone's and that no claim accounts for proves the loss, and the lot is not used until the claims come |

So what is left needs all of these: both whole disks are lost or put back, the same files are used again, no third server brings the claims, and the issuer has not yet heard of one guest from the lost claims.

The ledger was first to be a bit for each number. That cannot be kept right: a claim that is learnt before its release is lost for good, and two copies of one server each rule out the other's numbers. The steps themselves have no order, and `Claims` reads them already.
A witness that only remembered, and did not sign again, would refuse a forgetful issuer's claim for ever, and the issuer would never learn why.
The first ledger had only the steps that its server had signed, and gave a number twice on 3 seeds of 12. A witness with a new disk does not consent again to old claims that overlap, so it kept no note of them.

## How much to claim ahead

The stock is both what a cut-off server can give and what a kill loses.

| Option | |
| --- | --- |
| A few | One gateway and a home server would stop after a few people, whenever the internet fails |
| A quarter of the lot | Ten quick crashes leave 6% |
| **16, and one more for each second and each visitor, up to a quarter** | A crash soon after the start costs some tens. After ten minutes a lot of 2,000 has 250 to 500 ready |

An orderly stop releases the stock, or each upgrade would cost a quarter. That is why claims are ranges with a nonce, and not one high-water mark.

Claims are events, since gateways link through two hubs and the side channel reaches only neighbours. Every server then holds them too, so a third one saves a pair that has lost both disks. They are in a room that nobody is in, so they cost no Bluetooth air.

## Telling a visitor's badge

| Option | |
| --- | --- |
| A new form of badge | Changes what may be stored, and so the version of the rules |
| A setting that lists the ranges | A node that has the enrolment and not the setting shows no mark |
| **The size of the certificate's range** | Every desk of every release has had exactly 1,000 numbers. The venue has signed it, and it comes with the badge |

A desk's key can announce that a badge replaces another. Every server now has such a key, so a lot's counts for nothing there.

Closing a room to visitors is a setting that honest nodes observe, as slow mode is. As a verdict it would withdraw what was said in good faith across a split.

The browser draws the badge's secret, and sends only the public key. Over plain HTTP the badge would else be there for anyone on the Wi-Fi, and the key makes the request safe to repeat.

There is no limit on badges for each address, since a venue's router may put everyone behind one. So one script with the word can use the cap up, at the rate.

## Figures

    taskset -c 22-31 ./harbor bench clients --poster 2000 --clients 1000 --rates 50 --seconds 100 --cores 22-23:24-25 --seed 11

Two gateways of two cores each, under TLS, that have never reached their home server. 70% of the visitors come to one. The machine was busy with other work. The crowd does not fetch the app's files.

| Seed | The last is in after | Talk, p99 | From the word to the first message, p50 and p99 |
| --- | --- | --- | --- |
| 11 | 100.8 s | 234 ms | 219 and 1,263 ms |
| 12 | 100.4 s | 194 ms | 174 and 587 ms |
| 13 | 100.4 s | 266 ms | 191 and 1,000 ms |

Those runs had a load of about 30 on 32 cores, and came before the headcount's reports. The final code, with other tests on the gateways' cores:

| Seed | Load | The last is in after | Talk, p99 | From the word to the first message |
| --- | --- | --- | --- | --- |
| 14 | 72 to 80 | 101.8 s | 654 ms | 450 and 3,229 ms |
| 11 | 80 to 67 | 101.0 s | 637 ms, and **43 sends were refused as overloaded** | 359 and 7,024 ms |
| 12 | 67 to 30 | 100.6 s | 237 ms | 201 and 2,205 ms |

The load is the likely cause, but no run on a quiet machine has shown that.

Three real servers were also killed, frozen, wiped and rolled back in eight rounds. They gave 2,397 numbers, none twice, and each gave again within 19 s of its start. Their count for the cap ended 5% short, since a kill loses what has not been reported.

## What failed

- **The first build gave a number twice on every seed of the property test.** A new run read the earlier claims by listing the store's opaque events, and no store lists that kind: it returned none, with no complaint. Runs now read the servers' own rooms.
- **Waiting until the node was no longer catching up shut the door in an outage.** On real processes, a gateway with an old disk and a frozen home server gave nothing for 127 s, until that came back, though the other gateway was there. So did a wiped home server that missed one gateway. A node that knows of events out of its reach is catching up for good. A run now also begins once a server has been in reach for 15 s and has brought no event from before its start.
- **That wait alone let a pair with two empty disks give a number again,** though a third server that knew better was their neighbour on a slow radio: both found themselves level after 16 s. Waiting for that neighbour's enrolment still failed on 1 seed of 60. A run now waits for the own room of each witness that it hears, which only reconciliation brings. For a pair that loses both disks this stays a wait, and is no proof.
- **The cap counted only enrolments,** and each run's own badges. After 8,973 badges that nobody signed in with, three servers counted 0, 1,344 and 418. Servers now report such badges, once they are a hundredth of all.
- Claims were kept by issuer, so any server's consent could contest another pair's lot for good. They are kept by pair.
- A name with half a surrogate pair was refused only after it had taken a number.
- A ticket with no name first got the start of its email as one. That name travels in every enrolment, and no email may. Its badge now has an empty name, and its holder chooses one as she signs in.
