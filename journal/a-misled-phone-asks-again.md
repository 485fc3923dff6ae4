# A misled phone waited for a silent gateway before it asked again

- **Found by:** `RoamingOrderTest.aGatewayOverrulesPhonesThatShareAFastClock`, speaker 3
- **Test:** that one, and `MisledPhonesTest`, which fails without the fix
- **Cost:** up to eight questions from a phone with a provisional time to a gateway that has left without answering. Such a phone also looks for gateways among its neighbours, at most once a second. Neither was measured in a crowd.

**How it showed.** Three phones that were an hour fast had misled a fourth. It still signed an hour ahead 45 s after a gateway with the home server's time had joined their hall.

**Cause.** A node with a provisional time asked a gateway only on hearing a frame from it. A gateway that is a leaf in a quiet hall is silent for 30 s or more, so one lost question or answer cost that long. On the test's seed, counting from the gateway's arrival:

| Second | What happened |
| --- | --- |
| 15 | All four phones hold the gateway's enrolment, and it holds theirs |
| 17 to 19 | Three ask, and are put right |
| 19 | The fourth asks, and the gateway sends no answer |
| 20, 21 | The gateway sends two frames, too soon to prompt another question |
| 51 to 54 | It sends its next frame. The phone asks, and is put right |

More rarely the gateway's enrolment came after its last frame, and the phone did not ask at all until the next (seed 71).

**It is an old fault on a new draw.** The roster was suspected, wrongly: the fault is as common before it, and it strikes fast phones as well as the misled one. The table has the test's story on seeds 1 to 1,000, with all four clocks read every second for 400 s.

| | Seeds with a phone wrong at 45 s | All are right after: median | 90% | worst |
| --- | --- | --- | --- | --- |
| `4ac697d9` | 91 | 17 s | 29 s | 143 s |
| `02173f71` | 83 | 17 s | 26 s | 143 s |
| Anybody's frame prompts the question | 14 | 16 s | 23 s | 72 s |
| An alarm repeats the question | 1 | 15 s | 22 s | 49 s |
| Both, the fix | 0 | 15 s | 21 s | 37 s |

**Fix.** Until a gateway has first answered, `TimePoll` asks it again every two round trips, up to eight times, and anybody's frame prompts the first question.

**What failed.** An alarm that was set only when a question went out left 6 seeds, since it stopped for good if it rang when none was due. To pursue a gateway that had already given a provisional answer made 24 polls in ten minutes, where `aPhoneAsksAnOfflineGatewayOnceAMinuteAndStopsWhenItHasBeenOnline` allows 20. So the poll that is repeated each minute still waits for the gateway's own frame. So does a node that already has eight questions unanswered.

All of this was seen in virtual time, and none on real processes.
