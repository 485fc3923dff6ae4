# Nothing on a phone grows with the venue

After [the pull](the-pull.md), a phone fetched only its own rooms. Yet `bench days` still left it with 187,184 events of 2 million, and a third of those were no talk of its own. [The manual](../docs/following.md) says what was built.

## What still grew

| What | Why it reached every phone | At 30,000 people |
| --- | --- | --- |
| Joins to the announcements | Everyone is in that room | 30,000 events |
| Enrolments and changes of name | They are the venue's events, and every feeder passed those on | 30,000 and more |
| Creations, of private rooms too, each with its creator's enrolment | A creation names the venue as its room | 11,000 |
| The public rooms' settings | Every phone kept the directory as a topic | 2,000 and more |
| Everything, on a phone that was online and had any neighbour | It might be that neighbour's only way home | 2 million |

Reading the code found four of these. The creations were found only by a test that counts, `FlatPhoneTest`. These are its three minutes three hops from a gateway, in which 180 events concern the phone:

| | Stored | Bytes heard | With ten times the venue |
| --- | --- | --- | --- |
| With all but the creations mended | 270 | 54,695 | 1,080 and 220,643 |
| A creation goes by its own room | 180 | 36,347 | 180 and 36,671 |

## Following

| Option | For | Against |
| --- | --- | --- |
| Keep the joins, and leave them out of pages and comparisons | No change for clients | Servers still take 30,000 joins, and nodes differ in the room's state |
| A note on the host for each follower | Any room, and leaving costs nothing | A browser that moves and a phone that is wiped both lose it |
| **No membership in the announcements means following them** | It follows from the events, so every node agrees with no word between them | To leave takes two events |

The note is there too, for what one phone wants at hand, and for the lab's rooms, whose creators are no organisers.
Refusing to let anyone leave would have been simpler still. But leaving is documented, and old venues have such leaves.

An invitation must not end the following. Any member may invite, so anyone could otherwise have moved the announcements out of another's list.

The app first joined for an organiser when the room was opened. In Chromium she sent an urgent announcement before that join was signed, and was told that she was not in the room. The join now comes with the first act.

## The directory

| Option | Why, or why not |
| --- | --- |
| An unsigned list of names, checked when a room opens | About 70 bytes a room against 400. But any relay could then mark its own room as official, and the mark is there against just that |
| **The names of signed events, which the pull then fetches** | Chosen. Relays cache them, and a room that was listed once can be listed with nobody near. Only the count of members is unsigned |
| With no gateway, the root fetches every room that its tree subscribes to | It stores the directory again, asks after 10,000 private rooms in vain, and fails where there is no tree |
| **With no gateway, everyone is asked, and each node merges** | Chosen. A reply stays at 20 findings. Each link remembers its answer for 45 s, so a crowd that browses together asks it once |

Finding a person was a page query for a made-up room, which could only go up. It is now the same search.

## Names

A feeder cannot route a change of name. A stranger on the way does not hold the author's joins, and so cannot tell which of its children show that person.

| Option | Why, or why not |
| --- | --- |
| Flood them, as before | It grows with the venue |
| An event in each room, as Matrix has | It changes the rules, and a browser would sign once for each room |
| One sum for each room, and the whole list if it differs | That was the question for keys. A plenary's list is beyond the limit of an answer, so it would never agree |
| **A second topic beside each room, and a notice along the room's subscriptions** | Chosen. The sweep that compares rooms compares it too, so the question for keys is deleted |

The topic has only each person's last name. With all of them, one badge could have made a server read a million rows, by a thousand names in a thousand rooms.

A notice that was sent once was lost when the tree re-formed at that moment, which one trace showed it doing for 0.4 s. Subscribers are now looked for again after 2 and 8 s, and 80 names in a row then came within 4 s.
The same trace showed an online phone dropping its child's rooms at the server for one second, and so losing a message until the next sweep. Rooms now linger there for a minute.

## Invitations

| Option | Why, or why not |
| --- | --- |
| Ask for them, as before | Up to three minutes under talk |
| Relays remember whose queries came from where | It costs no byte, but a subtree that moves is not heard of |
| **Subscribe to an inbox** | Chosen. It is five bytes for each phone in a list, and only phones that go without other rooms do it |

A browser's private message stayed unreadable for someone whose invitation its gateway had missed. Nodes granted the key afterwards, but a browser would have had to believe its host.
The share's own list of readers is no proof, since it is outside the sealed header, and a later host could change it. So the browser notes whom it wrote for and who had gone, and checks the signed invitation against that.

## A phone that is online

A hub's listeners subscribe nowhere. Learning their rooms from their queries fails for one whose store equals the hub's, since that one never asks. So a hub still takes everything until heavy talk has moved its crowd from the broadcasts to the tree.
It then no longer sees that talk, and would move them back after a minute. The server's digests show that the talk goes on, and that holds the plan.

## Memory

The phone now holds 129,428 events, and peaks at 133 MiB while it takes them in, against a limit of 100. It peaks at 113 with an eighth of them, whatever is said elsewhere, so most of what is left is the JVM's.
The live heap was 24 MB, beside 38 of shared classes, 13 of the JVM's library, 12 of compiled code and 8 from `malloc`. These were tried once each, with 3,000 people and as many events on the phone:

| Options | Peak, MiB |
| --- | --- |
| As they are | 138 |
| `MinHeapFreeRatio=12`, `MaxHeapFreeRatio=25` | 122 |
| Ratios of 10 and 20, `-Xmn2m`, `C1MaxInlineSize=10` and `TrimNativeHeapInterval` | 116 |

None meets the limit, and their cost in pauses was not measured, so none was taken. Without the archive of the app's classes a started phone is 10 MB smaller, but it starts more slowly.
