"""The record, indexed for the questions that the promises ask."""

import math
from collections import defaultdict

from client import redraw

NEVER = math.inf


def may_have_acted(write):
    """Every other refusal says that nothing was done."""
    return write["status"] in (200, None) or write["error"] == "CHAT.HARBOR_STORAGE_FAILED"


class History:
    def __init__(self, lines):
        end = next((line["t"] for line in lines if line["kind"] == "end"), NEVER)
        self.lines = defaultdict(list)
        for line in lines:
            if line["t"] < end:
                self.lines[line["kind"]].append(line)
        (self.venue,) = self.lines["venue"]
        self.rooms, self.users = self.venue["rooms"], self.venue["users"]
        self.browsers = self.venue.get("browsers", {})
        self.writes = self.lines["write"]
        self.views = [view for view in self.lines["view"] if view["events"] is not None]
        self.finals = [view for view in self.views if view["final"]]
        self.attempts = defaultdict(list)  # by transaction
        self.confirmed = {}  # id -> the first write that was answered with it
        for write in self.writes:
            if write["verb"] == "send":
                self.attempts[write["transaction"]].append(write)
                if write["status"] == 200:
                    self.confirmed.setdefault(write["id"], write)
        self.removals = {write["subject"]: write for write in self.writes
                         if write["verb"] in ("ban", "kick") and write["status"] == 200}
        self.syncs, self.pasts = defaultdict(list), {}
        for sync in self.lines["sync"]:
            self.syncs[sync["node"], sync["disk"]].append(sync)
        self._index_sightings()

    def _index_sightings(self):
        self.events = {}
        self.shown = defaultdict(dict)  # (node, disk, room) -> id -> when first
        self.deliveries = defaultdict(list)  # id -> (the line that told, the state)
        for line in sorted(self.views + self.lines["sync"], key=lambda line: line["t"]):
            for room, events in self.sightings(line):
                shown = self.shown[line["node"], line["disk"], room]
                for event in events:
                    self.events.setdefault(event["id"], event)
                    shown.setdefault(event["id"], line["t"])
                    if event["delivery"]:
                        self.deliveries[event["id"]].append((line, event["delivery"]))
            for id, state in line.get("delivery", {}).items():
                self.deliveries[id].append((line, state))

    @staticmethod
    def sightings(line):
        if line["kind"] == "view":
            return [(line["room"], line["events"])]
        return [(room, change["events"]) for room, change in line["rooms"].items()]

    def screens(self):
        """Each sync, with its client's whole screen just after it."""
        screens = defaultdict(dict)
        for sync in self.lines["sync"]:
            node = sync["node"]
            screens[node] = redraw(screens[node], sync["afresh"], sync["gone"], sync["rooms"])
            yield sync, screens[node]

    def moments(self):
        """Each time that a client was shown a room: the line, the room, all events, the new ones."""
        for view in self.views:
            yield view, view["room"], {event["id"]: event for event in view["events"]}, view["events"]
        for sync, screen in self.screens():
            for room, change in sync["rooms"].items():
                yield sync, room, screen[room], change["events"]

    def stock_screens(self):
        """Each plain sync, with the messages that its client shows just after it, from top to bottom."""
        screens = defaultdict(dict)
        for sync in self.lines["stock"]:
            old = screens[sync["node"]]
            new = {room: old.get(room, [])[:change["kept"]] + change["added"] for room, change in sync["rooms"].items()}
            screens[sync["node"]] = {room: shown for room, shown in (old | new).items() if room in sync["held"]}
            yield sync, screens[sync["node"]]

    def host(self, name):
        """What befalls a node befalls its guests."""
        return self.venue["hosts"].get(name, name)

    def loss_before(self, line):
        """How the node came by the disk that it had then."""
        return next((loss for loss in self.lines["lost"] if (loss["node"], loss["disk"]) == (self.host(line["node"]), line["disk"])),
                    {"how": "none"})

    def next(self, kind, node, after):
        return next((line["t"] for line in self.lines[kind] if line["node"] == self.host(node) and line["t"] > after), NEVER)

    def spans(self, node, opening, closing):
        return [(line["t"], self.next(closing, node, line["t"])) for line in self.lines[opening] if line["node"] == self.host(node)]

    def last_disk(self, node):
        return sum(line["node"] == self.host(node) for line in self.lines["lost"])

    def shown_at(self, node, room, id):
        return min(self.shown[node, disk, room].get(id, NEVER) for disk in range(self.last_disk(node) + 1))

    def made_after(self, write):
        """A confirmed event is no older than the first try that may have made it."""
        return next(each["began"] for each in self.attempts[write["transaction"]]
                    if each["disk"] == write["disk"] and may_have_acted(each))

    def syncs_of(self, line):
        return self.syncs[line["node"], line["disk"]]

    def said_catching_up(self, write, slack):
        """A change of status ends a long poll, so what one sync says stands until the next, or a kill."""
        syncs = self.syncs_of(write)
        ends = [sync["t"] for sync in syncs[1:]] + [NEVER]
        return any(sync["status"]["catching_up"] and sync["t"] < write["t"] + slack and write["began"] - slack < end
                   and write["began"] < self.next("kill", write["node"], sync["began"])
                   for sync, end in zip(syncs, ends))

    def left_at(self, id):
        return next((line["t"] for line, state in self.deliveries[id] if state != "only_on_this_device"), NEVER)

    def possible_holders(self, write):
        """Who could have been given a message by the time that it was said to have left."""
        node, left = self.host(write["node"]), self.left_at(write["id"])
        holders = {other for cell in self.venue["cells"] if node in cell for other in cell} - {node}
        sent = self.attempts[write["transaction"]][0]["began"]
        for island in self.lines["island"]:
            if node in island["nodes"] and island["began"] <= sent and left < island["t"]:
                holders = {other for other in holders
                           if other in island["nodes"] or ("home" in (node, other) and not island["offline"])}
        return {other for other in holders
                if not any(full < sent and left < free for full, free in self.spans(other, "full", "free"))}

    def was_carried(self, write):
        """Whether another host was the first to say that a message had left, after a browser could have brought it out.
        A browser keeps what its drafts need, other people's events included, and gives that to its next hosts."""
        node, sent = self.host(write["node"]), self.attempts[write["transaction"]][0]["began"]
        told = next(line for line, state in self.deliveries[write["id"]] if state != "only_on_this_device")
        drafts = [line for line in self.lines["browser"] if line["verb"] == "draft" and line["status"] == 428
                  and (line["host"], line["room"]) == (node, write["room"]) and sent < line["t"] < told["t"]]
        return self.host(told["node"]) != node and any(
            line["verb"] == "upload" and line["node"] == draft["node"] and line["host"] != node and draft["t"] < line["began"] < told["t"]
            for draft in drafts for line in self.lines["browser"])

    def is_owed(self, write):
        """Whether a confirmed message must still exist, after all the disks that were lost."""
        id, room = write["id"], write["room"]
        if write["disk"] == self.last_disk(write["node"]):
            return True
        if any(id in self.shown[node, self.last_disk(node), room] for node in self.users):
            return True
        return self.left_at(id) < NEVER and all(
            self.next("lost", holder, write["began"]) == NEVER for holder in self.possible_holders(write))

    def rejoined_at(self, removal):
        """When the request began by which a kicked user came back."""
        return next((write["began"] for write in self.writes
                     if removal["verb"] == "kick" and write["verb"] == "join" and write["status"] == 200
                     and write["room"] == removal["room"] and write["t"] > removal["t"]
                     and self.users[write["node"]] == removal["subject"]), NEVER)

    def may_be_withdrawn(self, id, room):
        """Only what the moderator had not been shown, of someone whom they then banned. The room is public, so a kick withdraws nothing."""
        write = self.confirmed.get(id)
        sender = self.users[write["node"]] if write else self.events.get(id, {}).get("sender")
        removal = self.removals.get(sender)
        if not removal or removal["room"] != room or removal["verb"] == "kick":
            return False
        asked = next(each["began"] for each in self.writes if each.get("subject") == sender)
        return self.shown_at(removal["node"], room, id) > asked

    def is_banned(self, node, room):
        removal = self.removals.get(self.users[node])
        return bool(removal) and removal["verb"] == "ban" and removal["room"] == room

    def figures(self):
        count = {kind: len(lines) for kind, lines in self.lines.items()}.get
        guests, stock = len(self.venue["hosts"]), self.lines["stock"]
        readings = sum(change["read_again"] for sync in stock for change in sync["rooms"].values())
        return (f"{len(self.users) - guests} nodes, {guests} guests; {count('write')} writes, {len(self.confirmed)} events confirmed, "
                f"{sum(bool(write['device']) for write in self.confirmed.values())} by guests; {count('signed in')} sign-ins; "
                f"{count('signed')} messages by browsers, which went to a host {sum(line['verb'] == 'login' for line in self.lines['browser'])} times; "
                f"{len(stock)} plain syncs with {readings} readings; {count('sync')} syncs, {count('view')} whole reads; {count('start')} starts, "
                f"{count('lost')} disks lost, {count('island')} splits, {count('full')} full disks; "
                f"{sum(not self.is_owed(write) for write in self.confirmed.values())} events were on lost disks alone")
