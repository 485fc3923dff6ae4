# Hosted devices

Someone with only a browser needs a device that a gateway keeps. The badge's secret must not travel.

## Where the key lives

| Option | For | Against |
| --- | --- | --- |
| A file for each guest in `keys/` | Plain | It outlives a lost store, so the device must wait for its chain, and forks if nobody has it |
| Derived from the node's key and the badge | No state at all | The same, and a revoked device could never be replaced |
| Random, in the store | Dies with its chain | A copy of the store can sign. A key that is offered must be remembered, and anyone can ask for offers |
| **Derived from the node's key and a salt in the store** | Dies with its chain; the store alone cannot sign; an offer needs no memory | One more enrolment for each lost disk: 32 KiB of the 5.3 MiB that a badge may spend |

## Proving the badge

An enrolment is a public event, so it proves nothing about the caller. The badge also signs a challenge, under a purpose of its own.
A table of open challenges could be filled by strangers, since the public half of a badge is public too. So a challenge carries its age, a serial and a seal.
The node remembers only the last serial that each genuine badge has answered.

Binding the proof to the page's origin was dropped. A node does not know its own names, and a hostile host serves the script anyway.

## An old store

Nobody recalls a hosted device's events, so its host waits until it holds everything. Reading that rule again showed four holes. `HostedTest` has each.

- A gateway signs nothing itself, so no event of its own ever tells it that its store is old. The wait then ended with the stocktake's patience, even in the middle of a catch-up.
- A minute alone after the start counted as a stall, so there was no wait at all when company came.
- A host that had lost its disk and was alone refused its guests for ever. A device made in this run has no past, and may now sign.
- The first neighbour may lack the same as the host. So for ten minutes a chain's first event waits for any catch-up. Later ones cannot fork, and never wait.

**Left:** with an old store and nobody to ask, a guest forks, as a phone does. A wiped host that is restarted again before it has met anyone refuses its guests until it does.

## Reading the code from a photo

Thirty rendered pictures of a badge, 2400 by 1800, turned, tilted, blurred and shaded. No real camera was tried.

| Decoder | Compressed | Read at 1,024 px | Read at any of four sizes |
| --- | --- | --- | --- |
| `qr` | 17 kB | 19 | 26 |
| **`jsqr`** | 46 kB | 24 | 30 |

The smaller one was the first choice. Over plain HTTP a photo is the only way in, so the better one won. It is loaded only when it is needed.

## A badge held still before the camera

`OnboardingIT` once waited three minutes for the camera to read a badge. Every frame was shrunk to 1,024 px and given one quick attempt, so a still picture that failed once failed for ever. Whether it fails depends on the code's pattern and on the size. Of 201 random badges, photographed as in that test and shown as video of 1,280 by 960:

| Frames read at | Never read |
| --- | --- |
| 1,024 px, as before | 37 |
| 800 px | 26 |
| 900, 1,152 or 1,280 px, each alone | 0 |
| **1,024, 1,280 and 900 px in turn** | 0 |

Which size is unlucky will vary with the distance, so no single one was picked. A photo's thorough search also read all 37, but it may hold the page for 1.5 s a frame. All the badges had the same place on the sheet, and no real camera was tried.
