"""Holds a history of keep.py against the promises, and then spoils it, to show that each check can fail."""
import copy
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

Line = dict[str, Any]
PRIVATE = "between ourselves"
NEVER = float("inf")
SPREAD_S = 60  # What reached a home server this long ago has had time to reach the other nodes.


class KeepJudge:
    def __init__(self, history: list[Line]) -> None:
        self.lines: defaultdict[str, list[Line]] = defaultdict(list)
        for line in history:
            self.lines[line["is"]].append(line)
        self.tally: Counter[str] = Counter()
        self.broken: defaultdict[str, list[tuple[object, ...]]] = defaultdict(list)
        [cast] = self.lines["keep"]
        self.hosts, self.servers, self.lobby = cast["hosts"], cast["servers"], cast["lobby"]
        self.posts = {post["event"]: post for post in self.lines["post"] if post["status"] == 200}
        self.readings = {(line["node"], line["room"]): line for line in self.lines["reading"]}
        self.surviving = {event for line in self.lines["reading"] for event in line["texts"]}
        self.left = {line["event"]: line["t"] for line in reversed(self.lines["delivery"]) if line["state"] != "only_on_this_device"}
        self.seen: defaultdict[str, dict[str, float]] = defaultdict(dict)
        for line in self.lines["shown"]:
            for name in line["ids"]:
                self.seen[name][line["host"]] = line["t"]
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()

    def must(self, check: str, holds: bool, *evidence: object) -> None:
        self.tally[check] += 1
        if not holds:
            self.broken[check].append(evidence)

    def losses(self, since: float, client: str | None = None) -> list[Line]:
        return [line for line in self.lines["disk_lost"] if line["t"] > since and (not client or line["node"] == self.hosts[client])]

    def may_be_lost(self, post: Line) -> bool:
        """Its first disk was lost before it had left, or else a second one too, and no node that kept its disk had shown it."""
        own = self.losses(post["began"], post["node"])
        if not own or post["event"] in self.surviving or any(not self.losses(t - 1, host) for host, t in self.seen[post["id"]].items()):
            return False
        merged = any(line["node"] == own[0]["node"] and post["t"] < line["began"] < own[0]["t"] for line in self.lines["merged"])
        return not merged and post["event"] not in self.left or any(0 < abs(line["t"] - own[0]["t"]) < 10 for line in self.losses(post["began"]))

    def check_expectations(self) -> None:
        for line in self.lines["expectation"]:
            self.must(line["check"], line["got"] == line["wanted"], "at", line["t"], "got", line["got"], *line["context"])
        for line in self.lines["exit"]:
            self.must("exits cleanly", line["code"] == 0, line)
        deaths = [line for line in self.lines["died"]
                  if not any(each["node"] == line["node"] and 0 < line["t"] - each["t"] < 60 for each in self.lines["damaged"])]
        self.must("no node dies", not deaths, deaths)

    def check_talk(self) -> None:
        for event, post in self.posts.items():
            if self.may_be_lost(post):
                self.tally["(excused: every copy of a post was lost)"] += 1
                continue
            for reading in (each for each in self.readings.values() if each["room"] == post["room"]):
                reader, text = reading["node"], reading["texts"].get(event, "nothing")
                evidence = reader, "reads", text, "for", post["id"], "of", post["node"], "at", post["t"], "in", post["room"][:9]
                self.must("nothing lost", event in reading["texts"], *evidence)
                if event in reading["texts"] and "deleted" not in post:
                    self.must_read(post, reader, text == post["words"], evidence)
        for post in self.lines["post"]:
            if post["status"] not in (0, 200):
                self.must("refused is not sent", not self.seen[post["id"]], post)
            if post.get("last") and any(each["room"] == post["room"] and not self.may_be_lost(each) for each in self.posts.values()):
                self.must("everyone can speak in the end", post["status"] == 200, post)

    def must_read(self, post: Line, reader: str, is_read: bool, evidence: tuple[object, ...]) -> None:
        if not post["sealed"]:
            self.must("intact", is_read, *evidence)
        elif post.get("last"):
            self.must("private talk goes on", is_read, *evidence)
        elif any(line["what"] == "everything" for line in self.losses(0, reader)):
            self.tally["(excused: private talk that a new device cannot read)"] += not is_read
        elif reader != self.hosts[reader] and self.losses(0, reader):
            self.must("guests' private talk outlasts a store", is_read, *evidence)
        elif self.losses(post["began"], post["node"]):
            self.must("private talk outlasts its writer's disk", is_read, *evidence)
        else:
            self.must("members read private talk", is_read, *evidence)

    def check_rooms(self) -> None:
        for line in self.lines["last_join"]:
            if any(post["room"] == line["room"] and not self.may_be_lost(post) for post in self.posts.values()):
                self.must("rooms and invitations last", line["joined"], line)

    def check_sameness(self) -> None:
        first: dict[str, Line] = {}
        for (reader, room), line in self.readings.items():
            other = first.setdefault(room, line)
            self.must("same history", list(line["texts"]) == list(other["texts"]), reader, other["node"], room)
            self.must("same state", (line["state"], line["state_digest"]) == (other["state"], other["state_digest"]), reader, other["node"], room)
            texts = [text for text in line["texts"].values() if text and " " in text]
            self.must("no duplicates", len(set(texts)) == len(texts), reader, room)
            if line["synced"] is not None:
                self.must("sync skips nothing", set(line["texts"]) <= set(line["synced"]), reader, room)
        for line in first.values():
            latest: dict[str, Line] = {}
            for post in (self.posts[event] for event in line["texts"] if event in self.posts):
                if before := latest.get(post["node"]):
                    self.must("sender order", before["began"] <= post["t"], post["id"], "of", post["node"], "sorts after", before["id"])
                latest[post["node"]] = post

    def check_recovery(self) -> None:
        for line in self.lines["recovered"]:
            old = {each["event"] for each in self.lines["delivery"] if each["state"] == "reached_home" and each["t"] < line["t"] - SPREAD_S}
            lacked = [self.posts[event]["id"] for event in old.difference(line["events"]) if self.posts.get(event, {}).get("room") == self.lobby]
            self.must("an empty disk says that it is behind", not lacked, line["node"], "at", line["t"], "lacks", len(lacked), lacked[:5])

    def check_files(self) -> None:
        for line in self.lines["download"]:
            if not (post := self.posts.get(line["event"])) or "deleted" in post:
                continue
            lost = [each["node"] for each in self.losses(post["began"]) if each["what"] in ("everything", "what came after a backup")]
            evidence = line["node"], "got", line["status"], "for", post["id"], "of", post["node"], "at", post["t"], "and lost since:", lost
            is_whole = (line["status"], line["digest"]) == (200, post["file"])
            if line.get("alone"):
                if line["event"] in self.surviving and (self.hosts[post["node"]] not in lost or "file_left" in post):
                    self.must("each home server has every file", is_whole, *evidence)
            elif self.hosts[post["node"]] not in lost:
                self.must("files arrive whole", is_whole, *evidence)
            elif "file_left" in post:
                self.must("a file outlasts its first disk", is_whole, *evidence)
            else:
                self.tally["(excused: a file's only copy was lost)"] += not is_whole

    def check_deletions(self) -> None:
        by_name = {post["id"]: post for post in self.posts.values()}
        for deletion in self.lines["deletion"]:
            if deletion["status"] == 200 and (post := by_name.get(deletion["target"])) and not self.may_be_lost(deletion):
                for reading in (each for each in self.readings.values() if each["room"] == post["room"]):
                    self.must("deletions hold", not reading["texts"].get(post["event"]), reading["node"], deletion)
                for disk in self.lines["on_disk"] if not post["sealed"] else ():
                    self.must("what is deleted leaves the disk", post["id"] not in disk["ids"], disk["node"], deletion)

    def check_account_data(self) -> None:
        read = {line["node"]: line["keys"] for line in self.lines["account_data_read"]}
        for line in self.lines["account_data"]:
            if not self.losses(line["began"], line["node"]):
                self.must("account data lasts", line["key"] in read.get(line["node"], ()), line)

    def open_talk(self, reader: str, room: str | None = None) -> dict[str, str]:
        """The names of the public posts that it reads, by their events."""
        return {event: text.split()[0] for (node, where), line in self.readings.items() if node == reader and room in (None, where)
                for event, text in line["texts"].items() if text and "in the open" in text}

    def check_other_readings(self) -> None:
        for line in self.lines["searched"]:
            self.must("search finds everything", sorted(line["events"]) == sorted(self.open_talk(line["node"])), line["node"])
        for line in self.lines["exported"]:
            self.must("an export is the history", line["ids"] == list(self.open_talk(line["node"], self.lobby).values()), line["node"])
        for line in self.lines["archived"]:
            self.must("an archive has all public talk", set(line["ids"]) == set(self.open_talk(line["node"]).values()), line["node"])
        for line in self.lines["on_disk"]:
            self.must("the search of a disk works", bool(line["ids"]), line["node"])


def forgeries(judge: KeepJudge) -> Iterator[tuple[list[str], str, Callable[[Line], object]]]:
    """The checks that must notice, the kind of line, and what is done to each such line."""
    def spoil_expectation(check: str, line: Line) -> None:
        if line["check"] == check:
            line["got"] = "something else"

    def at_one_phone(change: Callable[[Line], object]) -> Callable[[Line], object]:
        return lambda line: line["node"] == "p0" and change(line)

    def refuse_all_but_the_first(line: Line) -> None:
        if any(post["room"] == line["room"] and post["t"] < line["t"] for post in judge.posts.values()):
            line["status"] = 507
    names = [post["id"] for post in judge.lines["post"]]
    for check in {line["check"] for line in judge.lines["expectation"]}:
        yield [check], "expectation", partial(spoil_expectation, check)
    yield ["exits cleanly"], "exit", lambda line: line.update(code=1)
    yield ["no node dies"], "start", lambda line: line.update({"is": "died"})
    yield ["nothing lost", "same history", "same state"], "reading", at_one_phone(lambda line: line.update(texts={}, state=[]))
    yield (["intact", "no duplicates", "deletions hold", "private talk goes on", "members read private talk", "guests' private talk outlasts a store",
            "private talk outlasts its writer's disk"], "reading", lambda line: line.update(texts=dict.fromkeys(line["texts"], "other words")))
    yield ["sender order"], "reading", lambda line: line.update(texts=dict(reversed(line["texts"].items())))
    yield ["sync skips nothing"], "reading", lambda line: line.update(synced=[])
    yield ["refused is not sent", "everyone can speak in the end"], "post", refuse_all_but_the_first
    yield ["rooms and invitations last"], "last_join", lambda line: line.update(joined=False)
    yield ["an empty disk says that it is behind"], "recovered", lambda line: line.update(events=[], t=NEVER)
    yield ["files arrive whole", "a file outlasts its first disk", "each home server has every file"], "download", lambda line: line.update(digest="other")
    yield ["what is deleted leaves the disk"], "on_disk", lambda line: line.update(ids=names)
    yield ["the search of a disk works"], "on_disk", lambda line: line.update(ids=[])
    yield ["account data lasts"], "account_data_read", lambda line: line.update(keys=[])
    yield ["search finds everything"], "searched", lambda line: line.update(events=line["events"][1:])
    yield ["an export is the history"], "exported", lambda line: line["ids"].reverse()
    yield ["an archive has all public talk"], "archived", lambda line: line.update(ids=line["ids"][1:])


def missed_forgeries(history: list[Line], judge: KeepJudge) -> list[str]:
    """A check whose every case is broken already has none left to spoil."""
    missed = []
    for checks, kind, forge in forgeries(judge):
        forged = [copy.deepcopy(line) if line["is"] == kind else line for line in history]
        for line in [line for line in forged if line["is"] == kind]:
            forge(line)
        broken = KeepJudge(forged).broken
        missed += [check for check in checks if len(broken[check]) <= len(judge.broken.get(check, ())) < judge.tally[check]]
    return missed


def passes(history: list[Line]) -> bool:
    judge = KeepJudge(history)
    print("confirmed", len(judge.posts), "posts;", dict(Counter(line["name"] for line in judge.lines["fault"])))
    for check, count in sorted(judge.tally.items()):
        broken = judge.broken.get(check, [])
        print(f"{'':7}{check}: {count}" if check[0] == "(" else f"{'BROKEN' if broken else 'ok':7}{check}: {len(broken)} of {count}")
        for evidence in broken[:5]:
            print("         ", *evidence)
    missed = missed_forgeries(history, judge)
    print("forgeries that the judge missed:", missed)
    return not judge.broken and not missed
