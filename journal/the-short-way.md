# From a ticket export to a second gateway in a dozen commands

**The problem.** A venue of three servers under HTTPS once took about 50 commands. With the Debian package it still took over 20: four for each machine (`scp`, `ssh`, `apt` and `harbor install`), and two copies of root's files for each folder. The guide had no list to follow, and its steps went in a circle. The certificate's names came from `venue make`, whose folders needed the certificate.

## The options

| Option | Verdict |
| --- | --- |
| Shell loops and `&&` in the guide | That hides the commands, and removes none |
| An ACME client in Harbor | Gateways have private addresses, so it would need every DNS provider's API |
| **A wildcard certificate, got first** | Chosen. Its names are known before the venue is, it takes two TXT records for any number of servers, and it covers a desk or a later gateway. Whoever steals one server could pose as the others before, too |
| **`certificate` in the venue file** | Chosen. It saves two copies for each server, and `venue make` finds a missing name or a wrong key on the laptop, before anything is made |
| One command that installs every server | It needs each machine's login in the venue file, and rules for a partial failure. It would save two commands of twelve |
| **`harbor install FOLDER USER@HOST PACKAGE`** | Chosen. It saves three commands for each server, and is still only `tar`, `ssh` and `apt-get` |

A certificate that has ended gets only a note, because `venue make` must still be able to print a replacement badge.

## The count

| | Commands |
| --- | --- |
| Building the package, in a checkout that has its tools, and going to its folder | 2 |
| `apt install`, and `certbot` | 2 |
| An editor for the venue file, and `venue make` | 2 |
| `harbor install`, for three servers | 3 |
| The venue's dnsmasq: `scp`, and a restart | 2 |
| `venue check-network` | 1 |
| In all | 12 |

Cloning Harbor and installing its build tools would make it 14. By hand, there are also two TXT and four address records, certbot's questions, and two links to open in a browser. Each further gateway adds one command and one record.

## The walk

A model that had read the sources followed the guide. The three servers and the DNS server were fresh Debian 12 systems with systemd and sshd, under QEMU, on two bridges in a network namespace. The laptop was a fresh Debian 12 tree in that namespace, with a user who was not root. Debian's packages came from apt's cache, since the namespace had no internet, and the three servers were installed side by side.
The real certbot got its certificate from Pebble, which was told to accept the TXT records unseen. Chromium trusted Pebble's root, and used the venue's DNS. The export was made up in pretix's form. A message from one gateway reached a page at the other, also with the uplink down.

The office, a revocation with its replacement, the archive and an option by `systemd`'s override were run too. No real CA, DNS provider or Wi-Fi took part.

| Stumble | What was done |
| --- | --- |
| Under HTTPS the office's `start` wants port 443, which a laptop's user cannot open | The guide gives it a port |
| certbot names the key `privkey.pem`, in a folder that only root can read | `venue make` reads that name, and the guide runs certbot in a folder of the user's own |
| The guide told a desk to use "a name that leads to the laptop", and the certificate had none | The wildcard covers one |
| An option that is added to `start` is lost with the next folder | The guide uses `systemctl edit` |
| `harbor install` was silent while the node tuned Java, and `tar` complained of each file that it kept | It says what it waits for, and `tar` is quiet |
| For any user but root, the demo printed 17 warnings of Netty's before its address. The tests had run only as root | The option is set on the platform's socket |
| **In the first walk, one gateway's JVM crashed twice,** each time at the entry of a compiled method of the JDK's own. `harbor install` reported that, and systemd's next try worked | The likely cause is code that is patched while two emulated processors run it. That is not proved. A second walk from fresh systems gave each guest one processor, and no step failed |

## A newcomer's walk

Another model, which had read the manual but no source, walked the short way on the same emulated servers, with a package built from `4629b74e`. Its export was made up in pretix's form, with semicolons, three tickets under one buyer's email, a cancelled, an expired and an unpaid ticket, and a T-shirt.

**It took 13 commands, against a limit of 15.** They were `scripts/release`, `apt install`, `certbot`, an editor, `venue make`, the editor and `venue make` again after the first stumble below, three of `harbor install`, `scp`, the restart of dnsmasq, and `venue check-network`. Copying the package to the laptop stood in for going to its folder, and makes it 14. One `apt install` that stopped because the walk's script gave no answer to its question is not counted.

The three installs took 12 minutes side by side, under emulation on a busy machine. An announcement that was typed at `gw1` was on a page at `gw2` 1.8 s later, both under HTTPS. From the build to that message took 15 minutes.

These steps only worked the test bed, and are not counted: starting and stopping it, a look at whether the guests were up, installing dnsmasq on its DNS server, pointing the laptop at that server in place of joining a Wi-Fi, and a script that drove Chromium. The laptop had Java and certbot already, the test bed had the address records, and its CA did not look at the TXT records.

| Stumble | What was done |
| --- | --- |
| The organiser's email was on two rows. `venue make` stopped with "several are called 'olga@example.org': give the email", although that was an email | The message now asks for the name, and the guide says so too |
| The T-shirt's row got a badge with a blank front, and no note said so | The guide says to have the shop leave extras out |
| The guide sends a refunded ticket to `venue revoke --history`, which refuses a badge that was never used | The guide gives `--keep-nothing` and `--reason ended` |
| `desks = Front` at the end of the venue file belongs to the last room, and is refused. Only the poster's page said where such lines go | The guide, the reference and the programme's page say it |
| The guide did not say which gateway is `gw1`, what a name with a space makes of its folder, that a server needs the internet once, or whether the office needs an address | It says each |

After the message, the status page, the office, three revocations, two replacements, the archive and an export of a room were run too. The desk, the poster, the programme, the drill and the event's end were only read.

## Files as people save them

Two CSV files, a workbook and the venue file were each rewritten as spreadsheets and editors save them, in 201 ways. No export was misread, and nothing needed a change. Those that were refused were empty or lacked a needed column or line, but for a venue file with quoted values, and each message named the cause. A `#` after a value stays part of it, with a note.

## The README's commands on a fresh Debian

Debian 12 and 13 were each bootstrapped into a folder, with a fresh clone and empty caches, and used by a user with `sudo`. After the README's `apt-get` line, `./harbor demo` built and carried a typed message between the halls. `scripts/test` installed what it lacked, and ran nine classes that need those packages, from the browsers to PostgreSQL and the Android build. The whole suite was not run there.

## The guides

The organiser's and the operator's guides each gave their rare cases to a reference. They are no shorter for it in all, since a rule and its exceptions now have a sentence each. What an organiser reads before her first message fell from about 2,100 words to 900.
