# Small frames, and a wire that can grow

**The problem.** Sync assumed frames of 244 bytes. Events are cut into pieces of 176 bytes, and a repair mixes whole pieces, so neither fits a smaller radio.
On `small-frames` (120 bytes) the code that cuts an event made no progress, and filled the heap. Also, one item of an unknown type voided its whole frame, so no version could add one.

## Options

| Option | For | Against |
| --- | --- | --- |
| Pieces and mixes that scale with the link | A lost frame costs only itself | A piece would no longer be the same on every link, so a holder could not repair what came over another. It touches all three codes. **Not built** |
| Fragments, under everything else | One class. Nothing changes on larger links | A frame in two fragments is lost 19% of the time where the radio loses 10%, and pays for two packets |

We built fragments first, to learn how far they would miss the limit of 4 times the message bytes. They did not miss it, so they stayed.

A fragment is labelled with its frame's hash, and not with a sender and a counter. That takes 3 bytes in all, needs no state or random number in the sender, and checks the reassembly.

## How large a frame to build

Seed 1. The first guess was to build frames of 243 bytes on every smaller link. That leaves a last fragment of 9 bytes at an MTU of 120, and splits full frames at 230.
Catch-up sends only full frames, so it showed the waste that live talk hid.

| MTU | `crowd`: airtime; p90 | `rejoin`: airtime; caught up | `rejoin`, with frames of 243 bytes |
| --- | --- | --- | --- |
| 244 | 2.17×; 2.5 s | 3.53×; 19 s | |
| 230 | 2.24×; 2.4 s | 3.59×; 17 s | 3.93×; 21 s |
| 160 | 2.88×; 3.9 s | 4.48×; 27 s | 4.58×; 31 s |
| 120 | 3.12×; 4.3 s | 5.07×; 32 s | 6.36×; 26 s |
| 100 | 3.64×; 4.6 s | 6.94×; 37 s | 6.97×; 40 s |

So a link of 224 bytes or more is used as it is, and on a smaller one a frame fills a whole number of fragments. We first took that bound for 208, from the largest item that carries a piece.
An answer to a recall can take 212.

## Results

- `small-frames`, ten seeds: 3.08 to 3.17×, p90 3.9 to 4.3 s, caught up within 15 s.
- At 100 bytes, one seed: `crowd-links` (unicast) 2.37× against 1.78×, and `hostile`, keep their promises.
- On their own links, the records of `crowd`, `crowd-links`, `gateways` and `hostile` were the same before and after.
- `lab fuzz --with frame_sizes` failed 3 of 1,000 seeds, and with floors and connections too, 2 of 300. In four (263, 380; 65, 94) nodes on Wi-Fi without multicast never converge, and they fail with
  frames of the usual sizes as well. Seed 336 is the size's doing: a besieged cell of 204 bytes idles at 201.5 B/s, against a limit of 200.

**What it does not give.** Scenarios with limits set for 244 bytes converge on small links, but miss those limits. At 100 bytes `corridor` has a p90 of 10.5 s (limit 10), and
`keynote-narrow`, with frames of 243 bytes, caught up in 91 s (limit 60). A listener counts a reassembled frame as one packet, so it underrates the channel's load by up to a fifth.
The lab's report shows fragments as `unreadable`.

## Unknown items

All sixteen types are taken, and a length before every item would cost each a byte. So today's items stay as they are, and later ones go inside one extension item that states its length.
A new item pays two bytes more than it would have. A new flag or field in an existing item is still not readable by an older node: it needs an extension too.
