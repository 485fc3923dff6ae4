# Sealed frames

Anyone with a radio could read the public rooms, and forge the items that carry no signature. [The links](../docs/links.md#sealed-frames) now seal every frame with a key that all badges hold.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where | Between the node and its radios (`SealedLinks`). Sync sees a smaller MTU, and nothing else | In `Frame`: a forged frame would reach the node's queue, and every simulation would pay for AES |
| Cipher | SIV with a tag of 8 bytes. It needs no nonce, so a restored backup or a wrong clock cannot repeat one | GCM or CCM: 20 bytes or more with a random nonce, of a frame of 244 |
| Key | One for the venue, in each badge | One for each pair: a broadcast has many hearers |

Equal frames look equal. Two different frames share a key stream once in about 2^32 frames that are recorded, which shows the two to a listener, and helps no forger.

## What it costs

The tag is 3% of a full Bluetooth frame on the air, and 20% of one of 20 bytes. So idle air, which is mostly small frames, grows most. That was not measured.

`hall` was run with each frame 8 bytes dearer (`Load.overheadOn`) and each MTU 8 bytes smaller (`OutboxLink`). Every promise held, and two seeds cannot tell the cost from the luck of the draw:

| Seed | Airtime, plain | With the tag | p90 in s, plain | With the tag |
| --- | --- | --- | --- | --- |
| 1 | 2.28 | 2.41 | 4.14 | 4.15 |
| 2 | 2.57 | 2.37 | 4.54 | 4.19 |

No other scenario was run so. One that is near its limit may miss it when sealed.

## What remains

- A recorded frame can be replayed.
- The key never changes. A revoked badge, or a photograph of one, still opens the frames. Private rooms do not depend on it.
