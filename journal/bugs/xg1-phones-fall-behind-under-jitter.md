# xg1. On a Wi-Fi without multicast and with seconds of jitter, a phone or two fall minutes behind

- **Status:** open
- **Found by:** running a gate on other seeds, after its own had failed
- **Test:** `UnevenLinksTest.soItDoesUnderSecondsOfJitter`, expected to fail. `underSecondsOfJitterAllViewsAreEqualInTheEnd` holds only that views are equal 300 s later than the gate asked. The lag has no ceiling
- **Cost:** none yet

**How it showed.** Twenty phones talk for 400 s, and the Wi-Fi gets 2.5 s of jitter after the first minute. All are to have the talk of the first 300 s within a minute, and equal views a minute after the last message.

| Build | Seeds of 60 that break a promise | Of those, with unequal views at the end |
| --- | --- | --- |
| `7b257e14` | 24 | 17 |
| With frames of version 4 | 28 | 21 |

The gate had one seed, and that passed by chance.

**Cause.** It is not traced, and no fix was tried. One to three phones lag while the others are in time, so begin with the window of one peer whose round trip was measured at 20 ms.
