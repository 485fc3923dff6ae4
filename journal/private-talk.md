# End-to-end encryption without a server

## The problem

A phrase from a room "by invitation" lay in plain text on the home server and on strangers' phones. Whatever hides it must work on both sides of a split, in a browser on plain HTTP, on a phone that holds only a room's newest page, and within 40 bytes a message.
[The manual](../docs/encryption.md) has the result. This is why it looks as it does.

## Whose key?

| Option | A change of members, with 4 devices; with 100 | Why not |
| --- | --- | --- |
| MLS | not worked out | Its commits need one order, so a split forks the group |
| A key for each sender, as in Megolm | up to 1.8 kB; up to 710 kB | Simplest, and no member can spoil another's talk. But it grows with the square of the room |
| **One key for an audience** | 0.46 kB; 7.1 kB | Chosen |

The sizes are worked out from the forms, not measured. A shared key lets its maker hurt others, and each way needed an answer:

- She can give one member rubbish, and so censor everyone to him. HPKE's randomness is therefore derived from the secret, and a writer makes the share again and compares. That is the one departure from RFC 9180, which asks for fresh randomness. The same comparison shows that nobody else is listed.
- She can give members different secrets, and GCM does not commit to its key. The share therefore names a hash of the secret.
- She can be banned. A share counts whatever its verdict.
- She can overdraw her badge, so that nodes stop storing her share. A writer then signs a grant that retains it. Retaining it from the start would cost 20 bytes in each post.

## Where does the key travel?

- Inside the first post: one event, but that post would break the 40 bytes, and erasing it would lose the key.
- As an act: every later act of that device would need it, so a room's state would drag all its keys along.
- As a hidden message: unread counts, slow mode, pages, exports and the marks of unsent messages would each have had to skip it.
- **As a reaction to the room's creation.** The stores already index those, no rule changes, and the client API hides it in three places.

A post names its share in `after`. An 8-byte name in the body would have saved 14 bytes, but as a need the key comes with pages, receipts and what a browser carries, with no new code in sync.
That left no room for a nonce, so the cipher is AES-GCM-SIV with the envelope as associated data, and a browser encrypts after its host has drafted. The total is 39 bytes.

## Devices with no encryption key

The plan was to have old browsers scan their badges again, and to give hosted devices a key and a flag. Converting their Ed25519 keys, as libsodium does, needs neither, and no member is ever without a key.
The absence of a key then marks a hosted device. The price is that an earlier release's browser gets the same warning until it is revoked.

## Who is owed a key?

"A new device gets no old keys" fails the commonest case: one writes to someone whose browser has not reached this side yet. So a share lists who is invited, and holders grant the key to the device that joins.
Windows made a second case. A phone's first page had only the power events, so it would have sealed to a few members and lost the rest for good. The page now has the whole audience, and a node grants to whom it overlooked.

What went wrong on the way:

- The first grants read every share of an epoch for each share, which a member could make 36 million reads. With summaries in memory, 1,000 hostile shares cost under 2,000 calls of the store.
- The test of that then showed each honest member signing 256 grants for one flood, which would have spent their allowances. A device that did not write under an epoch now stops at 32.
- 25 random histories passed, and 400 found two faults. In seed 49 an epoch's maker had lost her own invitation, and her shares were passed over. In seed 51 a restored device derived an old secret again and published it later, so a member who was invited in between was granted older talk. The time now goes into the secret.
  The 400 then had 53,888 readings at once, 2,359 by a grant, 1,014 by someone overlooked, and 16,241 that were rightly denied to a former or later member.
- An attack by a second model, which had written none of this, found what the histories had not, since they then changed no levels. An overlooked invitee was granted an epoch, a concurrent demotion then felled her invitation, and the audience was again the one that the epoch had been made for. She read all new talk. The digest now covers events of any verdict, and so never repeats.

## 10,000 messages in a browser

`LongPrivateRoomIT` loads them all, six times, on a shared machine of 32 cores whose load was 18 to 40.

| | First run | Later runs |
| --- | --- | --- |
| Not encrypted | 859 ms | 610 to 733 |
| Encrypted | 1,400 and 1,474 | 1,120 to 1,382 |
| Fetching the next page while one is decrypted | 1,071, and 1,784 at the highest load | 778 to 1,053 |

Opening 10,000 short posts takes 145 ms in Node.js once it is warm, of which the cipher is under a third. Parsing without a lazy hash gained nothing (162 ms), and was dropped.

## Left open

There is no forward secrecy. A room's name and topic are plain, since settings are acts that an invitation must show. Signing out revokes nothing, so dead devices stay in each audience. A browser checks the signatures of shares, and not of each post.

`small-rooms` has not yet kept its promises with its 300 rooms sealed. One seed was run, on an early version of the pull that missed the same seven checks without sealing. Plain and sealed, the p90 was 13 and 11 s, the p99 31 and 52 s, a newcomer's newest talk took 107 and 151 s, and 14 and 18 messages were undelivered.
