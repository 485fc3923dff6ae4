# Fuzzing a venue with a past

**The problem.** The fuzzer's venues began empty and had a few rooms, so none showed what several latecomers do to a hall. The scenarios that do show it take minutes each.

**The choice.** `ThirdDay` draws halls of 8 to 50 phones with up to 16,000 old messages, at about six processor seconds a seed. `Upheaval` strikes the keepers of rooms in half of them.
Halls of 200 would jam more surely, but would allow only a few seeds.

| Sync | Seeds | Failed | How |
| --- | --- | --- | --- |
| Every phone wants everything | 1 to 22, before `Upheaval` | 11 | The newest talk took 100 to 364 s on nine. On three, phones still lacked events at the end. Two refused posts |
| The pull | 1 to 60, before `Upheaval` | 1 | Seed 19: a phone heard a listing and did not say that it was catching up |
| The pull | 61 to 200 | 2 | Seed 156: the newest talk took 109 s. Seed 195: a room was called whole while 273 messages were missing |

The old sync was slow on these seeds, but no hall stayed jammed for good as `late-arrival` does.

Seed 195 is the one wrong answer. A phone took the word of a stranger that held only the newest page. After that was ruled out while a gateway is in reach, the seed failed again, while its gateway was down for 28 s.

On a later build of the pull, seed 5's newest talk took 114 s. That is open, so the suite runs none of these venues yet.
