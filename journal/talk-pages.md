# A talk has a page

## The problem

The programme was only a list. 135 of a real programme's 138 talks had an abstract, and none was shown. A cancelled talk was marked only in a browser that had shown it before, and a moved one not at all. Abstracts are four times the list, and must not slow a new phone's first messages over Bluetooth.

## Where abstracts live

| Option | Verdict |
| --- | --- |
| In each talk's setting | No. Every browser would fetch and store 1.5 MB to show a list, and again at each change |
| A file | No phone would ever take it unasked. But `venue.events` is all that reaches the servers, and a gateway that had not fetched it before an outage would lack it. Not built |
| Messages | They weigh a fiftieth of settings in the allowance. But they would be in the archive, in search and in notifications. Not built |
| One setting for each talk, in a second room | Built first, and failed: see below |
| **Several talks to a setting, in a second room** | Chosen |

One gateway and a new phone, as real processes on an emulated Bluetooth of 100 kbit/s, with a kilobyte for each talk that hardly compresses. The figures are medians of three runs on a busy machine, with the worst in brackets, and the phone was asked four times a second.

| Talks | Abstracts | The first announcement shows after | Bytes on the air until then |
| --- | --- | --- | --- |
| 138 | None | 1.15 (1.15) s | 18,600 |
| 138 | One to a setting | 1.15 (1.34) s | 19,300 |
| 138 | Several to a setting | 1.15 (1.23) s | 19,400 |
| 1,100 | None | 0.92 (0.95) s | 15,500 |
| 1,100 | One to a setting | **1.59 (1.59) s** | 22,100 |
| 1,100 | Several to a setting | 1.13 (1.15) s | 17,200 |

The wrong guess was that a room which nobody follows costs a phone nothing. What it paid grew by about five bytes for each event, whatever their size, which fits the listing of a sweep. Joining a room straight afterwards took 0.5 s, and a live message 0.25 s, with abstracts and without.

**A phone with air to spare still takes all abstracts in the background,** behind talk, since its appetite counts events and not bytes. Alone with a gateway, that is two minutes of air for 1,100 talks. A megabyte of abstracts also spends the allowance of up to two of the venue's 36 own badges.

## Marks

`venue make` compares the schedule with what it has signed before, so everyone sees the same marks, also someone who comes later. A cancelled talk keeps its key, so stars and questions still find it. The browser's own comparison is gone.
A trial programme that the real one replaces would have left every talk behind as cancelled. So a change of most talks at once leaves no marks.

## Speed

A made-up programme of 1,100 talks in 35 halls, in Chromium with its processor slowed six times, on loopback. Seven runs, from the tap until the frame is drawn.

| | Median | Worst |
| --- | --- | --- |
| Fetching and opening it | 296 ms | 348 ms |
| Opening the browser's copy | 194 ms | 281 ms |
| A search that finds all; one | 229; 47 ms | 282; 63 ms |
| A talk's page | 35 ms | 219 ms |

On the same machine at a load of 80, fetching and opening took 435 (731) ms, and the wide search 357 (450) ms. Reloading the whole app until the programme showed then took 1,070 (1,333) ms.

## Not done

The Android app cannot save the calendar file, since its WebView saves nothing that a page makes. Search does not look through abstracts, and no reminder is given.
