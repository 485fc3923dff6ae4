# Sealed frames

Anyone with a radio could read the public rooms, and forge the items that carry no signature. [The links](../docs/links.md#sealed-frames) now seal every frame with a key that all badges hold.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where | Between the node and its radios (`SealedLinks`). Sync sees a smaller MTU, and nothing else | In `Frame`: a forged frame would reach the node's queue, and every simulation would pay for AES |
| Cipher | SIV with a tag of 8 bytes. It needs no nonce, so a restored backup or a wrong clock cannot repeat one | GCM or CCM: 20 bytes or more with a random nonce, of a frame of 244 |
| Key | One for the venue, in each badge | One for each pair: a broadcast has many hearers |

Equal frames look equal. Two different frames share a key stream once in about 2^32 frames that are recorded, which shows the two to a listener, and helps no forger.

## What remains

- A recorded frame can be replayed.
- The key never changes. A revoked badge, or a photograph of one, still opens the frames. Private rooms do not depend on it.
