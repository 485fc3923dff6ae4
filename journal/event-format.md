# The event format

The first sections describe version 1. [Version 2](#version-2) replaced its commitment and its clock.

**The problem.** The median chat line is 42 bytes, and the slow link carries 12,500 a second. The envelope may average 120 bytes, of which
the signature takes 64. The other 56 must say who, where and when, and bind five things by hash: the room, the device's previous event, a reply's
target, the power levels and the sender's membership. A relay with no history must still be able to check the signature.

## Options

Bytes around the text of a plain message, from a user numbered 128 to 16,383, at a sequence below 128. Only D was built. A is a room version 12
event that we wrote out as compact JSON, with a 20-character server name. B and C are sums of their fields.

| | references | one parent | two parents | a reply adds |
| --- | --- | --- | --- | --- |
| A. Matrix JSON | ids in base64 | 593 | 640 | |
| B. Binary, a full id for each reference | 20 bytes each | 178 | 198 | 20 |
| C. Hints, and one commitment over all five | 4 each, and 20 | 118 | 122 | 4 |
| D. Hints for three; citations in full, but inherited along the device's chain | 4 each, and 20 | **110** | **114** | 4 |

B, C and D share 78 bytes: header 1, flags 1, device 5, sequence 1, clock 6, signature 64. D adds the room 4, the previous event 4, the
commitment 20, and 4 for each parent. The vector `message` has no parent and five letters: 106 + 5 = 111 bytes.

B is far over. C is on the line, pays in every message for citations that hardly ever change, and leaves five hints to resolve at once. In D a message
names no permission at all: it inherits those of its previous event, which it needs anyway. When the levels change, each device names
the new ones once, for 20 bytes. And the permission graph is made of full ids, with no guessing in it. **We chose D.**

An enrolment, with a three-letter name, is 200 bytes, once for each device in the whole venue.

## Why the id covers the signature

Matrix leaves signatures out of the id. But a signer can make any number of valid signatures for one content, so one id would stand for many byte
strings. Coded repair sends sums of events, and a receiver subtracts those that it holds. If its bytes for an id differ from the sender's, it decodes
garbage, though both are honest. So one id is one byte string. A second signature makes a second event: a fork, which we handle anyway.

In return nobody else may be able to alter a signature and keep it valid, or a relay could fork an honest device. Hence *S* < *L*, and canonical
points. Our 41 hand-made edge cases show that the choice of library matters too: OpenSSL 4.0 answers 33 of them differently from Harbor,
libsodium 1.0.18 answers 22 differently, and Java 17's own 29. The [protocol](../docs/protocol.md#12-signatures) therefore states the exact rule.

## Why four-byte hints are safe

Not because they are hard to match. They are not:

- **By chance.** 200,000 events make 2 × 10¹⁰ pairs, so about 2 × 10¹⁰ ÷ 2³² ≈ 4.7 pairs share a hint in every conference. One lookup in 21,000 finds a stranger.
- **By grinding.** Matching one chosen hint takes about 2³² tries. At a microsecond each (a guess, for an attacker who reuses the signature's nonce) that is 72 minutes on one core.

They are safe because a hint decides nothing. It finds candidates, and the 160-bit commitment picks among them. To pass off another event as the one that
an honest author meant takes a second preimage: 2¹⁶⁰ tries, or 2¹⁴² against any of 200,000 events.

What grinding buys is work. Each extra candidate costs the attacker up to 2³² tries, and a node one more SHA-256 for each combination. With *k* candidates for
all three hints that is at most *k*³ hashes for an event: 1,000 of them, for some 10¹¹ tries spent. A match can also make a missing event look present, so
sync must compare sets of ids, and use hints only to ask early.

The weaker bound is the id itself. An author who spends 2⁸⁰ tries can make two events with one id, and so split nodes. We accept that for a
three-day conference. Ids of 256 bits would add 12 bytes to each message, and break the 120.

## Why a user is a number, and a device's tag has three bytes

A key as the sender's name is 32 bytes, and a hash that nobody can match is 20. But the organiser already signs each badge, so it can
hand out numbers, which nobody can grind: 2 bytes for the first 16,384 users. It also lets a closing list 3,000 members in 3 kB, as gaps.

Devices enrol offline, and cannot agree on a counter, so the tag comes from the key's hash. It need only tell apart the devices of *one badge*, and only that
badge's holder can add one. If each of 3,000 users has three devices, that is 9,000 pairs:

| tag | chance that some user's devices collide |
| --- | --- |
| 1 byte | certain: 35 pairs expected |
| 2 bytes | 13% |
| 3 bytes | 0.05% |

Two keys with one tag count as one device that forks. Nothing is lost, but revoking one revokes both. A holder who grinds that hurts only their own badge.

## What review and fuzzing found

Reading the first version as an enemy found no second encoding and no crash. It did find that a revocation's clock was silently cut to 48 bits; that
a badge compared its signature by identity, and shared the array; that a key's cached point was read twice, so that a race could in principle fail a good signature; and that
an id could be spelt in capitals. One wart stays: parents and receipts sort as signed numbers, and ids as unsigned. Vectors pin both.

Jazzer found nothing in 2,000,000 runs on `Event.decode` (142 s) and 600,000 on `PrintedBadge.parse` (14 s); `FuzzTest` has the command. Each input
had to give a named flaw or encode back to the same bytes, and allocate at most 16 KiB plus 100 times its length.

Those runs had many cores. On two, a closing that keeps 16,000 users broke the limit, with 1.78 MB, and with `-Xint` it did so again. Half of that was the
fuzzer's own. The decoder now makes one list in place of several, 0.45 MB against 0.89, and the input passes with `-Xint`.

To see that the fuzzer can fail we planted two bugs: a list sized by its declared count, and padding allowed in varints of three bytes or more. The short run
in the test suite caught both. A throwaway decoder in Python, written to the protocol's text (by the same author), agreed with all 110 vectors.

## Version 2

Nothing was released, so the format changed once, for everything that was known to need it. [Time](time.md) has a page of its own.

| Change | Bytes | Why |
| --- | --- | --- |
| The previous event and the target in full; no commitment | −4; a reply +12 | Placing is a lookup by id, and no longer a search through candidates |
| The id ends in its author's number | 0 | A node can tell whose event is cited without holding it. Two events with one id now cost their author 2⁷² hashes, not 2⁸⁰ |
| A salt, and the signature over the text's hash | +8 | The text can be erased and the graph still verifies |
| An advance | 0, or about 3 in a room whose order clock is ahead | The order apart from the time shown |
| Options and reasons | 0 unless used | Threads, notices and mentions, as Matrix clients send them |
| An X25519 key in an enrolment | +32, once for a device | Encrypted rooms |

The mean envelope in `./harbor bench rooms` went from 111.2 bytes to 119.1. Its limit is now 128.

**Considered, and not built.**
- A salt of 6 bytes. Confirming a guess at an erased text would take 2⁴⁸ hashes, which is hours on a graphics card.
- A flag for an encrypted body. Every reader of a message's text would have had a second case. A kind of its own is, to this version, simply an unknown kind.
- Accepting events without their text now. One id would stand for two byte strings, which coded repair cannot bear, and a relay could strip texts.

**Left for erasure.** The salt is derived from the device's seed, so whoever has that seed can confirm a guess at an erased text. The signed content does not give the text's length, so an erased
event's weight cannot be checked: either that length is added to it, or nodes could differ on whether a badge is overdrawn.

**What it showed about the tests.** Six simulations of sync that had passed now failed. `BasinTest`, on seeds 1 to 4, fails 5 of 12 cases with version 1 and 8 of 12 with version 2, and one still
failed with events of the old size. Our first guess was the 4 bytes. It is mostly that new ids draw new luck, and those tests had been passing on one seed.
