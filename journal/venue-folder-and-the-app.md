# The venue's folder must not undo what was done in the app

The folder signs events on a laptop, and hears nothing. Two faults came of that, both seen on real processes at 97b06091.

- After a gateway's outage, `venue make --history` with an unchanged file put the file's topic back over a later one from the app, in four rooms of eight.
- A replacement badge was free of its holder's bans, and was promoted again after a demotion.

## Topics

| Option | Result |
| --- | --- |
| Sign a setting again when it loses in a node's history, going by its time or its arrival | This was `OverruledSettings`. Both orders lie: one under a fast clock ([N116](bugs/n116-named-history-with-a-fast-clock.md)), the other after an outage |
| Keep a ledger of what was applied | It would be a second file to keep in step with the events through a crash |
| **The folder's own events are the ledger** | A line that they already say signs nothing, whatever any node shows. 0 of 8 rooms are reverted |

That needed the new rule for settings, in which the last in order wins: under the old one the folder could not win without citing the app's levels ([N92](bugs/n92-venue-make-loses-to-the-app.md)). The rule by itself also stops a replaced topic from coming back when a late ban reorders two promotions (`SettingsTest`).

With a history at hand, a changed topic takes a time beyond the one in force. With none, it loses to an earlier one from the app only while that room's order runs ahead of the laptop's clock. No later run can mend that safely. The same two events result if the app's change was really the later one, made in a hall that had not heard of the file's. So a run with `--history` says which topics stay, and the next change of the file wins.

## Replacement badges

To the rules a replacement is a new user, so somebody must sign its bans and levels.

| Option | Result |
| --- | --- |
| A person in each badge, by which bans and levels go | It touches every rule and every use of an id's author, for a rare event |
| Servers hand them on | A stolen gateway would gain power over state |
| Record the standing when the badge is revoked | `--keep-nothing` reads no history, and a ban from a hall that was cut off would be missed for good |
| **Each run of `venue make` compares the person's badges in a history** | It keeps no state, and a late ban is handed on by the next run |

In each room the latest badge about which anybody decided anything counts. So an unban of the new badge stays, and a chain of three badges needs no special case. The founder is an organiser, and enters an attendee's public room by an [official join](official-joins.md). A device that is used once signs it all, so the folder's own chain never needs an event that the folder lacks. That costs 33 kB of the founder's 42 MiB for each run that hands anything on.

**Finding a history.** The folder used to see only servers that ran in `setup/`. The reproduction's home server kept its data elsewhere and only imported from there, so no history was in sight. Now a node that imports straight from the folder leaves its path in `nodes/`, and a path that was once given to `--history` is remembered.

**Without a good one.** A history that is stopped, alone or behind stops the run, unless the revocation has just gone by one. With no history at all the venue may not have opened yet, and refusing would break the first steps of the guide. The badge is issued with no level, and a note says why. A ban is then missed until a run has a history. A badge that is in use gets nothing from a history that is behind, since that cut would withdraw what its holder has said.

**Badges that are issued by hand.** `venue badge` handed nothing on, so it lifted bans. An option that names the earlier badge would be exact, but whoever forgets it gets the old fault. So the name decides, as it does for a list without emails: a badge inherits if all earlier ones with its name are revoked. A note tells what was handed on. A new person who has a revoked one's name must be given another spelling. Such a badge is looked at only once, so a ban that comes in later is left to the app.
