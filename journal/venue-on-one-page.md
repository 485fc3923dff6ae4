# How one page learns of every hall

**The problem.** The home server knew only whether each gateway was connected. A full disk in one hall showed only on that hall's page, and no page had a version or a hall's people.
Without HTTPS the home server's page opens only on its own machine, so organisers on site saw nothing but their own hall.

| Option | Cost, with 40 gateways | |
| --- | --- | --- |
| A signed event every 10 s | 345,000 events a day, kept for good | A gateway's allowance would last about a day |
| An item of sync | Nothing more on the wire | Sync would carry what it never reads, and every seeded simulation would be drawn anew |
| The page asks each gateway by HTTP | None between servers | It needs 40 sign-ins, or else shows the figures to anyone. From outside the venue it cannot work |
| Every report to every server | About 30 kB/s on the venue's line, always | Too much for a thin line |
| **Reports go up always, and down only to a gateway whose page is open** | Under 1 kB/s, and as much for each open page | |

A report is a frame on the stream that begins with a zero, which no frame of sync does. The stream's TLS has already proved whose it is, so it needs no signature.
It carries the sender's own findings in words. So a check that is added for one node shows on the venue's page with no further work.

With 30,000 people and 2 million events, a lone gateway gives the page's data in 6 to 32 ms. The archive of that store takes 39 s on two cores, and is 518 MB.

**What it cannot do.** With the internet down, no figure crosses between halls. The local network's datagrams prove nothing of their sender, so reports there would have to be signed. A gateway then shows which others it hears.
