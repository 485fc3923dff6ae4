"""Each promise yields one value for each case that it looks at: a complaint, or something false."""

from collections import Counter, defaultdict, deque

from history import NEVER, may_have_acted

DELIVERY = ["only_on_this_device", "left_this_device", "reached_home"]
RECOVERY_S = 5
LAG_S = 1  # between a fact and the line that tells of it
PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


def judge_all(history):
    """A promise that had no case to look at has not been shown to hold."""
    verdicts = {}
    for check in PROMISES:
        cases = list(check(history))
        verdicts[check.__name__] = len(cases), [case for case in cases if case] if cases else ["no cases"]
    return verdicts


def at(line):
    return f"{line['t']:.1f} s, {line['node']}:"


def ids(view):
    return [event["id"] for event in view["events"]]


@promise
def survives_restart(h):
    """While its disk lasts, a node shows all that it ever confirmed or showed."""
    known = defaultdict(dict, {key: dict(shown) for key, shown in h.shown.items()})
    for id, write in h.confirmed.items():
        times = known[write["node"], write["disk"], write["room"]]
        times[id] = min(write["t"], times.get(id, NEVER))
    for view in h.lines["view"]:
        room = view["room"]
        if view["status"] is None or (h.is_banned(view["node"], room) and is_removed(h, view)):
            continue
        has = {event["id"] for event in view["events"] or []}
        lacks = [id for id, t in known[view["node"], view["disk"], room].items()
                 if t < view["began"] and id not in has and not h.may_be_withdrawn(id, room)]
        yield lacks and f"{at(view)} no longer shows {len(lacks)}, such as {lacks[0]}"


@promise
def reaches_everyone(h):
    """Also once its sender has lost its disk, if it had left; and with the home server gone."""
    finals = [(view, set(ids(view))) for view in h.finals]
    for id, write in h.confirmed.items():
        if h.is_owed(write) and not h.may_be_withdrawn(id, write["room"]):
            lacking = [view["node"] for view, has in finals if view["room"] == write["room"] and id not in has]
            yield lacking and f"{at(write)} {id} never reached {lacking}"


@promise
def left_is_true(h):
    home_lost = max((line["t"] for line in h.lines["lost"] if line["how"] == "for good"), default=NEVER)
    for id, write in h.confirmed.items():
        told = h.deliveries[id]
        if h.left_at(id) < NEVER:
            yield not h.possible_holders(write) and not h.was_carried(write) and f"{at(write)} {id} left, but nobody could hold it"
        elif write["disk"] == h.last_disk(write["node"]) and not h.is_banned(write["node"], write["room"]):
            yield not h.may_be_withdrawn(id, write["room"]) and f"{at(write)} {id} was never said to have left"
        if h.attempts[write["transaction"]][0]["began"] > home_lost:
            yield any(state == "reached_home" for _, state in told) and f"{at(write)} {id} reached a home that was gone"
        first = {}
        for line, state in (each for each in told if each[0]["disk"] == write["disk"]):
            first.setdefault(state, line["t"])
            if any(first.get(later, NEVER) < line["began"] for later in DELIVERY[DELIVERY.index(state) + 1:]):
                yield f"{at(line)} {id} went back to {state}"


@promise
def same_history(h):
    for line, _, _, events in h.moments():
        moved = [event["id"] for event in events if event["order"] != h.events[event["id"]]["order"]]
        keys = [event["order"] for event in events]
        yield moved and f"{at(line)} {moved[0]} has another order key"
        yield keys != sorted(set(keys)) and f"{at(line)} events are not in the order of their keys"
    first = {}
    for view in h.finals:
        other = first.setdefault(view["room"], view)
        one, two = ([(event["id"], event["text"]) for event in each["events"]] for each in (view, other))
        yield one != two and f"{at(view)} differs from {other['node']} in {len(set(one) ^ set(two))} events"


@promise
def same_state(h):
    first = {}
    topics = []  # the last that was confirmed, and any unanswered since
    for write in h.writes:
        if write["verb"] == "topic" and may_have_acted(write):
            topics = [write["topic"]] + ([] if write["status"] == 200 else topics)
    for state in h.lines["state"]:
        room, summary = state["room"], state["summary"]
        other = first.setdefault(room, state)
        yield ((summary, state["ids"]) != (other["summary"], other["ids"])
               and f"{at(state)} its state differs from that of {other['node']}")
        removals = [removal for removal in h.removals.values() if removal["room"] == room]
        banned = sorted(removal["subject"] for removal in removals if removal["verb"] == "ban")
        invited = len(h.venue["invited"]) if room == h.rooms["private"] else len({*h.users.values(), *h.browsers.values()})
        invited += 1  # the venue's own user, who created the room
        joined = invited - sum(h.rejoined_at(removal) == NEVER for removal in removals)
        yield (sorted(summary["banned"]), summary["joined"]) != (banned, joined) and f"{at(state)} wrong members: {summary}"
        if room == h.rooms["moderated"]:
            yield summary["topic"] not in topics and f"{at(state)} an old topic: {summary}"


@promise
def replies_follow(h):
    for line, room, shown, events in h.moments():
        for event in events:
            if target := event["target"]:
                wrong = shown[target]["order"] > event["order"] if target in shown else not h.may_be_withdrawn(target, room)
                yield wrong and f"{at(line)} {event['id']} is shown before {target}, which it answers"


@promise
def senders_keep_order(h):
    """At every moment. Across a lost disk, only the order, and only after what others held, if it could ask them."""
    earlier, chains = {}, defaultdict(list)
    for id, write in h.confirmed.items():
        room, began = write["room"], h.made_after(write)
        chain = chains[write["node"], write["device"], room]
        same_disk = [each for each in chain if each["disk"] == write["disk"] and each["t"] < began]
        if same_disk:
            # Writes may overlap. Those that ended before the latest began are held to that one.
            latest = max(map(h.made_after, same_disk))
            earlier[id] = [each["id"] for each in same_disk if each["t"] >= latest]
        elif id in h.events and h.loss_before(write)["how"] != "restore alone":
            for old in chain:
                loss = h.next("lost", write["node"], old["t"])
                if loss < began and all(h.shown_at(node, room, old["id"]) < loss for node in witnesses(h, write["node"])):
                    yield (h.events[old["id"]]["order"] > h.events[id]["order"]
                           and f"{at(write)} after a lost disk, {id} is ordered before {old['id']}")
        chain.append(write)
    for line, room, shown, events in h.moments():
        for event in events:
            for before in earlier.get(event["id"], []):
                wrong = shown[before]["order"] > event["order"] if before in shown else not h.may_be_withdrawn(before, room)
                yield wrong and f"{at(line)} {event['id']} is shown before its sender's {before}"


@promise
def follows_what_was_seen(h):
    """Whatever the clocks say, a message is ordered after all that its sender had been shown."""
    for id, write in h.confirmed.items():
        if id in h.events:
            room, began = write["room"], h.made_after(write)
            later = [seen for seen, t in h.shown[write["node"], write["disk"], room].items()
                     if t < began and h.events[seen]["order"] > h.events[id]["order"] and not h.may_be_withdrawn(seen, room)]
            yield later and f"{at(write)} {id} is ordered before {later[0]}, which its sender had seen"


@promise
def times_are_the_senders(h):
    """A wrong clock shows a wrong time on its own node's messages, and on no others."""
    for line, _, _, events in h.moments():
        for event in events:
            if write := h.confirmed.get(event["id"]):
                t = (event["stamp"] - h.venue["skews_ms"].get(h.host(write["node"]), 0)) / 1000 - h.venue["epoch_s"]
                yield (not h.made_after(write) - LAG_S < t < write["t"] + LAG_S
                       and f"{at(line)} {event['id']} shows a time that is {t - write['t']:.1f} s from its sender's clock")


@promise
def sync_skips_nothing(h):
    """Held against every read, since a restart redraws the screen and so hides an earlier skip."""
    screens, reads = {}, defaultdict(deque)
    for view in h.views:
        reads[view["node"], view["disk"]].append(view)
    for sync, screen in h.screens():
        screens[sync["node"]] = screen
        unmatched = reads[sync["node"], sync["disk"]]
        while unmatched and unmatched[0]["t"] < sync["began"]:
            view = unmatched.popleft()
            room = view["room"]
            # A public room can be read by one who is not, or not yet, known to be a member.
            if room in screen or not (is_removed(h, view | {"t": sync["t"]}) or lacks_room(h, sync | {"room": room})):
                lacks = [id for id in ids(view) if id not in screen.get(room, {}) and not h.may_be_withdrawn(id, room)]
                yield lacks and f"{at(sync)} a client that followed lacks {len(lacks)}, such as {lacks[0]}"
    for view in h.finals:
        removal = h.removals.get(h.users[view["node"]])
        if is_removed(h, view) and removal["verb"] == "kick" and h.rejoined_at(removal) == NEVER:
            # A public room can still be read, but the client must have been told to drop it.
            yield view["room"] in screens[view["node"]] and f"{at(view)} a client still follows a room that its user was kicked from"
            continue
        differs = set(screens[view["node"]].get(view["room"], {})) ^ set(ids(view))
        yield differs and f"{at(view)} a client that followed is wrong about {len(differs)}, such as {min(differs)}"


def witnesses(h, node):
    """Neighbours whose earlier screens tell what a node could have fetched."""
    halls, node = h.venue["halls"], h.host(node)
    return [hall[0] for hall in halls.values()] if node == "home" else [halls[node[0]][1]]


def past_before(h, loss):
    """For each room, what the node's neighbours had when it lost its disk."""
    if loss["t"] not in h.pasts:
        others = witnesses(h, loss["node"])
        h.pasts[loss["t"]] = {room: {id for id in h.events if all(h.shown_at(other, room, id) < loss["t"] for other in others)
                                     and not h.may_be_withdrawn(id, room)} for room in h.rooms.values()}
    return h.pasts[loss["t"]]


@promise
def partial_is_not_whole(h):
    """After a lost disk a node has the past, or says that it is catching up.

    An old disk can be told only from what neighbours say, so that is owed only in company, and until the next stop.
    """
    said = [(view, view["room"], {event["id"] for event in view["events"] or []})
            for view in h.lines["view"] if view["status"] and not view["catching_up"]
            and not (view["status"] == 403 and is_removed(h, view) and h.is_banned(view["node"], view["room"]))]
    said += [(sync, room, screen.get(room, {})) for sync, screen in h.screens()
             if not sync["status"]["catching_up"] for room in (h.rooms["lounge"], h.rooms["news"])]
    for loss in (loss for loss in h.lines["lost"] if loss["how"] != "restore alone"):
        node = loss["node"]
        stop = h.next("lost" if loss["how"] == "wipe" else "kill", node, loss["t"])
        past = past_before(h, loss)
        for line, room, has in said:
            if h.host(line["node"]) == node and loss["t"] < line["began"] and line["t"] < stop and line["disk"] == loss["disk"]:
                lacks = past[room].difference(has)
                yield lacks and (f"{at(line)} {line['t'] - loss['t']:.1f} s after a {loss['how']}, a {line['kind']} "
                                 f"lacks {len(lacks)} of {len(past[room])} old events, and does not say so")


@promise
def refusals_have_cause(h):
    for write in h.writes:
        if write["status"] != 200:
            yield not has_cause(h, write) and (f"{at(write)} {write['verb']} got "
                                               f"{write['status']} {write['error']} {write['verdict']}")
    for view in h.lines["view"]:
        excused = went_down(h, view) if view["status"] is None else view["status"] in (200, 403, 404, 503)
        yield not excused and f"{at(view)} a read got {view['status']}"


def went_down(h, request):
    return min(h.next(kind, request["node"], request["began"] - LAG_S) for kind in ("kill", "died")) < request["t"] + LAG_S


def was_full(h, request):
    return any(full < request["t"] and request["began"] < free + RECOVERY_S for full, free in h.spans(request["node"], "filling", "free"))


def has_cause(h, write):
    room = write["room"]
    if write["status"] is None:
        return went_down(h, write)
    if write["error"] == "CHAT.HARBOR_STORAGE_FULL":
        return was_full(h, write)
    if write["error"] == "CHAT.HARBOR_CATCHING_UP":
        return lacks_room(h, write) or (may_doubt(h, write) and any(
            h.said_catching_up(write | {"node": name}, LAG_S) for name in (write["node"], h.host(write["node"]))))
    if write["error"] == "M_FORBIDDEN" and room == h.rooms["news"]:
        return may_not_announce(h, write) and write["verdict"] == "level_too_low"
    if write["error"] == "M_FORBIDDEN":
        return is_removed(h, write)
    return write["error"] == "M_NOT_FOUND" and h.may_be_withdrawn(write.get("target"), room)


def lacks_room(h, request):
    """No sync from this disk had named the room yet."""
    return not any(sync["t"] < request["began"] and (request["room"] in sync["rooms"] or request["room"] in sync["gone"])
                   for sync in h.syncs_of(request))


def may_doubt(h, write):
    """Whether gaps are a reason to put this off. A refusal is no last word from a node that began with nothing."""
    if write["disk"] > 0 or write["verb"] in ("ban", "kick") or is_guests_first(h, write):
        return True
    return (write["verb"] == "send" and write["began"] < h.next("kill", write["node"], 0)
            and (may_not_announce(h, write) or knows_of_removal(h, write)))


def is_guests_first(h, write):
    """A host that was started again cannot know that its disk is whole, until the guest has signed in that room."""
    restart = max((kill["t"] for kill in h.lines["kill"] if kill["node"] == h.host(write["node"]) and kill["t"] < write["t"]), default=0)
    return write["device"] and not any(restart < h.made_after(each) and each["t"] < write["began"] for each in h.confirmed.values()
                                       if (each["node"], each["room"]) == (write["node"], write["room"]))


def knows_of_removal(h, write):
    return is_removed(h, write) and any(write["room"] in sync["gone"] and sync["t"] < write["t"] + LAG_S
                                        for sync in h.syncs_of(write))


def may_not_announce(h, write):
    return write["room"] == h.rooms["news"] and write["node"] != h.venue["moderator"] and write["verb"] == "send"


def is_removed(h, request):
    removal = h.removals.get(h.users[request["node"]])
    return bool(removal and request["room"] == removal["room"] and removal["began"] < request["t"]
                and request["began"] < h.rejoined_at(removal) + RECOVERY_S)


@promise
def full_disk_refuses(h):
    for node in h.users:
        for full, free in h.spans(node, "full", "free"):
            refused = NEVER
            for write, *_ in h.attempts.values():
                if write["node"] == node and full <= write["began"] and write["t"] < free:
                    refused = min(refused, write["t"]) if write["status"] == 507 else refused
                    yield write["status"] == 200 and f"{at(write)} confirmed {write['id']} on a full disk"
            for sync in h.lines["sync"]:
                if sync["node"] == node and refused < sync["began"] and sync["t"] < free:
                    yield not sync["status"]["storage_full"] and f"{at(sync)} does not say that it is full"


@promise
def only_what_was_sent(h):
    """No text is made up, changed, blanked or put in another's name, and none that was refused appears."""
    acted = [tries[0] for tries in h.attempts.values() if any(map(may_have_acted, tries))]
    sent = {write["text"]: write for write in acted + h.lines["signed"]}
    users = h.users | h.browsers
    redacted = {write["target"]: write["began"] for write in reversed(acted) if write["text"] is None}
    for line, room, _, events in h.moments():
        for event in (each for each in events if each["type"] == "m.room.message"):
            if event["text"] is None:
                yield line["t"] < redacted.get(event["id"], NEVER) and f"{at(line)} {event['id']} has lost its text"
                continue
            write = h.confirmed.get(event["id"]) or sent.get(event["text"])
            true = write and (users[write["node"]], write["room"], write["text"], write["target"])
            yield (true != (event["sender"], room, event["text"], event["target"])
                   and f"{at(line)} nobody sent {event['id']} as it is shown: {event['text'][:30]}")


@promise
def repeats_are_harmless(h):
    for tries in h.attempts.values():
        id = None
        for write in tries:
            if id and write["status"]:
                yield write["id"] != id and f"{at(write)} a repeat of {id} got {write['status']} {write['id'] or write['error']}"
            id = id or write["id"]
    for text, count in Counter(event["text"] for event in h.events.values() if event["text"]).items():
        yield count > 1 and f"{count} events say {text[:30]}"


def posts_after_a_known_kick(h):
    """First tries by a kicked user, between being told of it and coming back."""
    for kick in (removal for removal in h.removals.values() if removal["verb"] == "kick"):
        told = [sync for sync in h.lines["sync"]
                if h.users[sync["node"]] == kick["subject"] and kick["room"] in sync["gone"] and sync["t"] > kick["began"]]
        for write, *_ in h.attempts.values():
            if write["room"] == kick["room"] and write["t"] < h.rejoined_at(kick) and any(
                    (sync["node"], sync["disk"]) == (write["node"], write["disk"]) and sync["t"] < write["began"] for sync in told):
                yield write


@promise
def moderation_holds(h):
    """Nothing said after a ban stays, from any device; nor an attendee's news, nor redacted text. A node that has shown a kick obeys it."""
    for write in posts_after_a_known_kick(h):
        yield write["status"] == 200 and f"{at(write)} {write['id']} was confirmed after its node had shown the kick"
    finals = [(view, {event["id"]: event for event in view["events"]}) for view in h.finals]
    for write, *later in h.attempts.values():
        id, room = next((each["id"] for each in (write, *later) if each["id"]), None), write["room"]
        removal = h.removals.get(h.users[write["node"]])
        if id and h.is_banned(write["node"], room) and removal["t"] <= write["began"]:
            showing = [view["node"] for view, shown in finals if id in shown and view["node"] != write["node"]]
            yield showing and f"{at(write)} {id} came after a {removal['verb']}, and stays on {showing}"
        if room == h.rooms["news"] and write["node"] != h.venue["moderator"]:
            yield id and f"{at(write)} an attendee made an announcement"
        if write["text"] is None:
            yield (any(id in shown and shown.get(write["target"], {}).get("text") for _, shown in finals)
                   and f"{at(write)} {write['target']} was redacted, and can still be read")


@promise
def doors_are_locked(h):
    for door in h.lines["door"]:
        yield door["status"] not in door["expected"] and f"{at(door)} {door['what']} got {door['status']}"
    for (node, _, room), shown in list(h.shown.items()):
        if room == h.rooms["private"] and node not in h.venue["invited"]:
            yield shown and f"{node} was shown the private room"


@promise
def secrets_are_kept(h):
    for line in h.lines["searched"]:
        yield line["found"] and f"{line['file']} holds {line['found']}"
    for line in h.lines["key file"]:
        yield line["mode"] & 0o077 and f"{line['file']} has the mode {line['mode']:o}"


@promise
def everyone_recovers(h):
    """Only damage stops a node, with a plain complaint. In the end all speak, agree and are caught up."""
    for death in h.lines["died"]:
        damaged = any((loss["node"], loss["disk"], loss["how"]) == (death["node"], death["disk"], "damage")
                      for loss in h.lines["lost"])
        plain = death["status"] == 1 and death["said"].startswith("harbor")
        yield not (damaged and plain) and f"{at(death)} died with {death['status']}: {death['said']}"
    for kind in ("gathered", "settled"):
        yield not any(line["in_time"] for line in h.lines[kind]) and f"the nodes never {kind}"
    for node in (name for name in h.users if h.host(name) != "home"):
        yield (not any(write["node"] == node and write.get("last") for write in h.confirmed.values())
               and f"{node} could not speak at the end")
        invited = node in h.venue["invited"]
        for room in (room for title, room in h.rooms.items() if title != "private" or invited):
            yield (not any((view["node"], view["room"], view["catching_up"]) == (node, room, False) for view in h.finals)
                   and not h.is_banned(node, room) and f"{node} is not caught up in {room} at the end")
    for failure in h.lines["tool failed"]:
        yield f"the audit itself failed: {failure['trace']}"
