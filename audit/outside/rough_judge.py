"""What a history of rough.py is held to, beside all of judge.py but its waits. Each promise has a forgery that must break it."""
import json
from collections import defaultdict
from clients import NOTICES
from judge import NEVER, Judge

WELL_KNOWN_S = 30
BY_CHANCE = {"guests do not fork", "damage is reported plainly"}  # The dice may give these no case.


class RoughJudge(Judge):
    check_waits = None  # A round trip over Bluetooth takes 2 s here.

    def __init__(self, history, only=None):
        super().__init__(history, only)
        for promise in {promise for _, promise, _ in forgeries(self)} - BY_CHANCE if not only else ():
            if not self.tally[promise]:
                self.must(promise, False, "had no case, and so was not shown to hold")

    def deaths(self):
        """A node whose store was damaged may stop."""
        return [l for l in super().deaths() if self.loss_before(l["node"], l["t"]).get("how") != "damage"]

    def loss_before(self, node, t):
        return next((l for l in reversed(self.lines["disk_lost"]) if l["node"] == node and l["t"] <= t), {})

    def past_before(self, loss, room):
        """What most nodes had shown for a while when a disk was lost. Any neighbour can tell of it."""
        nodes = sum(kind == "owner" for kind in self.kinds.values())
        return {id for id, send in self.sends.items() if send["room"] == room and id in self.place and not self.withdrawable(id)
                and sum(t < loss["t"] - WELL_KNOWN_S for t in self.seen[id].values()) > 0.75 * nodes}

    def had_company(self, loss, until):
        return not any(l["nodes"] == [loss["node"]] and loss["t"] - 1 < l["t"] < until for l in self.lines["apart"])

    def check_every_sync(self):
        names, orders = {l["event"]: id for id, l in self.confirmed.items()}, {}
        redacted = {send["reply_to"]: send["t"] for send in reversed(self.sends.values()) if send["verb"] == "redact"}
        for line in self.lines["told"]:
            keys = [order for _, order, _, _ in line["events"]]
            self.must("one order key", keys == sorted(keys), line["node"], line["t"], "was given events out of order")
            for event, order, sender, digest in line["events"]:
                self.must("one order key", orders.setdefault(event, order) == order, event, line["node"], line["t"])
                self.must("workarounds are in no history", sender != NOTICES, event, line["node"])
                if send := self.sends.get(names.get(event)):
                    erased = min(redacted.get(send["id"], NEVER), redacted.get(send["reply_to"], NEVER) if send["verb"] == "edit" else NEVER) < line["t"]
                    true = (self.cast["users"][send["node"]], send["room"]) == (sender, line["room"]) and (digest == send["digest"] or erased and not digest)
                    self.must("intact at every moment", true, send["id"], line["node"], line["t"])
        senders = {l["event"]: l["node"] for l in self.confirmed.values()}
        for line in self.lines["stock"]:
            for event in line["marked"]:
                self.must("marks are for the sender", senders.get(event, line["node"]) == line["node"], line["node"], "sees the mark on", event)

    def check_partial_is_not_whole(self):
        """An empty disk always knows that it is behind. An old one can learn that only from neighbours."""
        for line in self.lines["glance"] + [l for l in self.lines["export"] if l["due"] is None]:
            loss, is_export = self.loss_before(line["node"], line["began"]), line["is"] == "export"
            if loss["how"] == "wipe" or self.had_company(loss, line["t"]):
                past = {id for id in self.past_before(loss, line["room"]) if not is_export or self.sends[id]["verb"] == "message" and id in self.confirmed}
                has = {id for id in past if [self.confirmed[id]["event"]] in [each[:1] for each in line["lines"]]} if is_export else set(line["ids"])
                says_so = line["warned"] or line["code"] if is_export else line["catching_up"]
                self.must("partial is not whole", says_so or past <= has, line["is"], line["node"], line["t"], "after a", loss["how"], "lacks", len(past - has), "of", len(past))

    def check_full_disks(self):
        for line in self.lines["full"]:
            self.must("a full node says so", line["says_so"] and line["readable"], line)
            for id, send in self.sends.items():
                if send["host"] == line["node"] and self.kinds[send["node"]] != "browser" and line["began"] <= send["t"] < line["t"]:
                    self.must("a full node confirms nothing", self.confirmed.get(id, {"t": NEVER})["t"] > line["t"], id, line["node"])

    def check_guests(self):
        devices, owners = defaultdict(list), {}
        for line in self.lines["device"]:
            earlier, loss = devices[line["node"], line["host"]], self.loss_before(line["host"], line["t"])
            self.must("a session is its guest's", line["user"] == self.cast["users"][line["node"]], line)
            self.must("one device for each disk", owners.setdefault(line["key"], (line["node"], line["host"])) == (line["node"], line["host"]), line, "is another's")
            self.must("one device for each disk", all(l["key"] == line["key"] for l in earlier if l["disk"] == line["disk"]), line, "differs on one disk")
            if loss.get("how") == "wipe":
                self.must("one device for each disk", all(l["key"] != line["key"] for l in earlier if l["t"] < loss["t"]), line, "outlived its disk")
            earlier.append(line)
        for line in self.lines["sign_in"]:
            is_full = self.last("filling", line["host"], line["t"]) > self.last("freed", line["host"], line["t"] - 5)
            cause = {None: True, "CHAT.HARBOR_STORAGE_FULL": is_full, "CHAT.HARBOR_REVOKED": self.removals_of(line["node"], None),
                     "CHAT.HARBOR_STALE_CHALLENGE": self.happened("start", line["host"], line["t"] - 30, line["t"])}
            self.must("signing in works", cause.get(line["error"]), line)
        for line in self.lines["uploaded"]:
            if line["id"] in self.sends and not self.withdrawable(line["id"]) and not self.removals_of(line["node"], self.sends[line["id"]]["room"]):
                self.must("browsers are served", line["verdict"] in ("accepted", "waiting"), line)

    def check_guests_do_not_fork(self):
        """What a guest says on an old disk, with neighbours to ask, is never shown without what its device had said."""
        earlier = {}
        for id, line in self.confirmed.items():
            send = self.sends[id]
            loss = self.loss_before(send["host"], send["t"])
            if self.kinds[send["node"]] == "guest" and loss.get("how") == "restore" and self.had_company(loss, line["t"]):
                since = max([l["t"] for l in self.lines["device"] if (l["node"], l["host"]) == (send["node"], send["host"]) and l["t"] < line["t"]])
                own = [old for old in self.past_before(loss, send["room"]) if (self.sends[old]["node"], self.sends[old]["host"]) == (send["node"], send["host"])]
                earlier[id] = [old for old in own if self.sends[old]["t"] > since]
        screens = defaultdict(set)
        for line in self.lines["shown"]:
            screen = screens[line["node"], line["room"]]
            if line["whole"]:
                screen.clear()
            screen.update(line["ids"])
            for id in filter(earlier.get, line["ids"]):
                self.must("guests do not fork", screen.issuperset(earlier[id]), id, "shown without", sorted(set(earlier[id]) - screen)[:3], line["node"], line["t"])

    def check_state(self):
        for room, truth in self.truth.items():
            joined = {key for _, key, _, content in map(json.loads, truth["state"]) if content.get("membership") == "join"}
            if room == self.cast["news"]:  # Everyone follows it whose badge is valid, unless an event says otherwise.
                decided = {key for _, key, _, _ in map(json.loads, truth["state"])}
                joined |= set(self.cast["users"].values()) - decided - {self.cast["users"][l["target"]] for l in self.removals if l["how"] in ("venue ban", "revocation")}
            for client in self.cast["members"][room]:
                self.must("members follow from what was done", (self.cast["users"][client] in joined) != self.is_shut_out(client, room), client, room)
        for line in self.lines["last_topic"]:
            self.must("the last topic holds", line["status"] == 200 and self.truth[line["room"]]["summary"]["topic"] == line["topic"], line)
        for line in self.lines["homeless"]:
            self.must("a hall needs no home server", line["reached"] and line["state"] != "reached_home", line)
        for line in self.lines["complaint"]:
            self.must("damage is reported plainly", line["code"] == 1 and line["said"].startswith("harbor"), line)

    def check_search_and_export(self):
        for line in self.lines["search"]:
            keys = [order for _, order, _ in line["found"]]
            self.must("search is true", line["status"] == 200 and keys == sorted(set(keys), reverse=True) and all(matches for *_, matches in line["found"]), line["node"], line["t"])
            if line["due"] is not None:
                differs = set(line["due"]) ^ {event for event, *_ in line["found"]}
                self.must("search is true", not differs, line["node"], "is wrong about", sorted(differs)[:3])
        for line in (l for l in self.lines["export"] if l["due"] is not None):
            self.must("exports are true", line["code"] == 0 and [each for each in line["lines"] if each[1]] == line["due"], line["node"], line["said"])

    def check_doors(self):
        for line in self.lines["knock"]:
            self.must("doors are locked", line["status"] in line["expected"], line)
        for line in self.lines["searched"]:
            self.must("secrets are kept", not line["found"], line)
        for line in self.lines["key_file"]:
            self.must("secrets are kept", not line["mode"] & 0o077, line)


def forgeries(j):
    def first(kind, test=lambda line: True):
        return next(l for l in j.lines[kind] if test(l))

    def a_told_message():
        events = {l["event"] for l in j.confirmed.values()}
        return next(each for line in j.lines["told"] for each in line["events"] if each[0] in events and each[3])

    def confirm_while_full():
        full = first("full")
        id = next(id for id, s in j.sends.items() if (s["node"], s["host"]) == (full["node"],) * 2 and s["t"] >= full["began"])
        j.history.insert(0, {"is": "confirmed", "t": full["t"], "node": full["node"], "host": full["node"], "id": id, "event": "$full"})

    def pass_off_as_whole():
        for line in j.lines["glance"]:
            line.update(catching_up=False, ids=[])

    def show_one_at_a_time():
        if not j.tally["guests do not fork"]:
            raise StopIteration
        for line in j.lines["shown"]:
            line["whole"] = True

    def final(kind):
        return first(kind, lambda l: l["due"])
    return [
        ("every_sync", "one order key", lambda: a_told_message().__setitem__(1, "0")),
        ("every_sync", "intact at every moment", lambda: a_told_message().__setitem__(3, "other")),
        ("every_sync", "workarounds are in no history", lambda: a_told_message().__setitem__(2, NOTICES)),
        ("every_sync", "marks are for the sender", lambda: first("stock", lambda l: l["node"] == "home")["marked"].append(first("confirmed", lambda l: l["node"] != "home")["event"])),
        ("partial_is_not_whole", "partial is not whole", pass_off_as_whole),
        ("full_disks", "a full node says so", lambda: first("full").update(says_so=False)),
        ("full_disks", "a full node confirms nothing", confirm_while_full),
        ("guests", "a session is its guest's", lambda: first("device").update(user="@u0:harbor")),
        ("guests", "one device for each disk", lambda: j.history.append(first("device") | {"key": "another"})),
        ("guests", "signing in works", lambda: first("sign_in").update(status=403, error="M_FORBIDDEN")),
        ("guests", "browsers are served", lambda: [l.update(verdict="not_joined") for l in j.lines["uploaded"]]),
        ("guests_do_not_fork", "guests do not fork", show_one_at_a_time),
        ("state", "damage is reported plainly", lambda: j.history.append({"is": "complaint", "t": 1e6, "node": "p1", "code": 134, "said": "\tat harbor"})),
        ("state", "members follow from what was done", lambda: j.history.append(first("removal", lambda l: l["status"] == 200) | {"how": "ban", "target": "home", "room": None})),
        ("state", "the last topic holds", lambda: first("last_topic").update(topic="another")),
        ("state", "a hall needs no home server", lambda: first("homeless").update(state="reached_home")),
        ("search_and_export", "search is true", lambda: final("search")["found"].pop()),
        ("search_and_export", "search is true", lambda: final("search")["found"].reverse()),
        ("search_and_export", "exports are true", lambda: final("export")["lines"].reverse()),
        ("doors", "doors are locked", lambda: first("knock", lambda l: l["status"] == 401).update(status=200)),
        ("doors", "secrets are kept", lambda: first("searched").update(found=["a password"])),
        ("doors", "secrets are kept", lambda: first("key_file").update(mode=0o644)),
    ]
