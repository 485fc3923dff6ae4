# One package, and a network that does not fail in silence

## The problem

A gateway took nine commands to install, and 30,000 people need dozens. Three faults of a venue's network also went unannounced until the day.
With the guide's hosts file, dnsmasq passed questions for AAAA and HTTPS records on to a dead uplink, and a badge's link took 19 s to open. A certificate could end within a minute while every check passed, and a renewed one was not read. A line that drops large packets passed the check, which only connected.

## The package

| Option | Verdict |
| --- | --- |
| One package for each processor | The jar already has SQLite, BoringSSL and JNA for both, so the two would differ only in a label |
| A package with its own Java | Three times the size, and Debian's fixes would not reach it |
| Debian's layout, in `/usr/share` | The units and the manual would need two sets of paths |
| **One package for all processors, in `/opt/harbor`** | Chosen. It has the archive's very files |

`harbor install` is a shell script, since all that it does is call `tar` and `systemctl`. It refuses a folder in which a node has run, because the copy would be a second node with the same key.
It waits for the node's first line in the journal. `systemctl is-active` would not do: the unit restarts for ever, so a node that cannot start is active most of the time.

**What failed in the trial.** `mmdebstrap --include` with a local package cannot find that file inside the root. Installing Java in the emulated guest took five minutes, so the package's dependencies now go in before the boot.
The first start, which tunes the JVM, took 285 s under emulation on a busy machine, against a patience of 300. That is now 900, which costs nothing: the command ends as soon as the node does.
The trial takes too long for every build. `ReleaseIT` checks only what the package holds, and what the command refuses.

## DNS

`local=/NAME/` alone also hides every name below it: the home servers', and `www` if the badges link to a bare domain. Naming each exception cannot cover names that Harbor does not know.
So the file has `server=/*.NAME/#`, which needs dnsmasq 2.86, and makes each gateway's name local again. `VenueDnsIT` reads the real dnsmasq's log, and finds no question passed on.

The check times its look-ups, so **it finds the stall only while the internet is unplugged**, as it is in the drill. With a live uplink, an answer that was fetched looks like one that was not.

## Certificates

The files are read again every 5 s, and compared by their bytes. A watch on the folder would miss certbot, which moves a link whose target lies elsewhere. A pair that does not match is the usual state in the middle of a renewal, so the earlier pair stays in use.

## Large packets

The check has no badge, and so gets no further than a home server's certificate. It pads its TLS hello to 3 kB with names of protocols, and compares that with a plain hello.
The home server [asks for small segments](small-packets.md), so the check objects only to a line that drops even those. It tests only the way out. The server's answer fits one packet, and a larger one for strangers would be a gift to whoever wants to waste its line.
