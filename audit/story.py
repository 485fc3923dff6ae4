"""One run: gather, talk through the faults, let things settle, and read every node."""

import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import doors
import faults
from client import API, EXTENSIONS
from venue import BANNED, BANNED_GUEST, GUESTS, HALLS, KICKED, MODERATOR, NEW_DEVICE

GATHER_S = 120
SETTLE_S = 180
TALK_GAP_S = 3
READING_S = 40  # docs/clients.md: a stock client is told to read again within 30 s, and 3 s of quiet
WORDS = "TALK 7"


class Story:
    def __init__(self, venue):
        self.venue, self.record = venue, venue.record
        self.hush, self.end = threading.Event(), threading.Event()
        self.has_rejoined = False  # the kicked user

    def run(self):
        venue = self.venue
        try:
            followers = [self._spawn(each.follow, self.end) for each in (*venue.clients.values(), *venue.stock.values())]
            self._gather()
            talkers = [self._spawn(self._talk, name) for name in venue.clients]
            talkers += [self._spawn(self._roam, name) for name in venue.browsers]
            talkers += [self._spawn(self._look_around), self._spawn(self._set_topics)]
            troubles = [self._spawn(faults.Hall(venue, hall).run) for hall in HALLS]
            for thread in [*troubles, self._spawn(faults.trouble_at_home, venue)]:
                thread.join()
            self.hush.set()
            for thread in talkers:
                thread.join()
            self._settle()
            self._read_all()
            self.end.set()
            for thread in followers:
                thread.join()
            self._export_all()
            tokens = [doors.try_doors(venue, name) for name in ("a-gateway", "c3")]
            doors.try_guest_doors(venue)
            doors.try_revocation(venue)
            doors.look_for_secrets(venue, tokens)
        finally:
            self.hush.set()
            self.end.set()
            self.record.note("end")
            for node in venue.nodes.values():
                node.kill()

    def _gather(self):
        """Only the home server is given the rooms, and only at its first start."""
        venue, home = self.venue, self.venue.nodes["home"]
        home.flags.append(f"--import={venue.folder / 'venue.events'}")
        home.start()
        home.flags.pop()

        def arrive(name):
            if name != "home" and name not in GUESTS:
                venue.nodes[name].start()
            for room in venue.rooms_of(name):
                venue.clients[name].join(room)

        self._each([name for name in venue.clients if name != NEW_DEVICE], arrive)
        for name, browser in venue.browsers.items():
            for room in venue.rooms_of(name):
                browser.join(room)
        self._await_agreement("gathered", GATHER_S)

    def _talk(self, name):
        client, random = self.venue.clients[name], self.venue.random(f"talk {name}")
        moderated, lounge, *others = self.venue.rooms_of(name)
        drafts, earlier_life, spoken = [], None, set()
        while not self.hush.wait(random.expovariate(1 / TALK_GAP_S)):
            life = client.node.life
            if not life:
                continue
            if earlier_life and earlier_life.disk != life.disk:
                drafts = []  # transaction ids are lost with the disk
            if drafts and (life != earlier_life or random.random() < 0.1):
                client.write(life, **drafts[-1])
                client.write(life, **random.choice(drafts))
            earlier_life = life
            room = random.choice([moderated, lounge] * 5 + others)
            drafts.append(self._compose(client, life, room, random))
            status, _ = client.write(life, **drafts[-1])
            if status == 200 and name in GUESTS and (life, room) not in spoken:
                spoken.add((life, room))
                client.read(life, room)  # what its host held when it first signed
            if status == 403:
                drafts.pop()
                self._rejoin(client, room)

    def _rejoin(self, client, room):
        status, _ = client.join(room, seconds=0)
        if status == 200 and (client.name, room) == (KICKED, self.venue.rooms["moderated"]):
            self.has_rejoined = True

    def _roam(self, name):
        random = self.venue.random(f"talk {name}")
        while not self.hush.wait(random.expovariate(1 / TALK_GAP_S)):
            self.venue.browsers[name].say(random.choice(self.venue.rooms_of(name)[:2]))

    @staticmethod
    def _compose(client, life, room, random):
        shown = client.screen.get(room, {}) if client.screen_life == life else {}
        recent = [event for event in shown.values() if event["text"]][-10:]
        own = [event for event in recent if event["sender"] == client.user]
        chance = random.random()
        if own and chance < 0.08:
            return client.draft(room, target=own[-1]["id"])
        padding = "é✓" * random.choice([0] * 17 + [20, 20, 300])
        text = f"talk of {client.name}, {next(client.numbers)} {padding}"
        return client.draft(room, text, random.choice(recent)["id"] if recent and chance > 0.6 else None)

    def _set_topics(self):
        client = self.venue.clients[MODERATOR]
        while not self.hush.wait(15):
            topic = f"Topic {next(client.numbers)}"
            client.insist(0, verb="topic", room=self.venue.rooms["moderated"], method="PUT",
                          path="state/m.room.topic", body={"topic": topic}, topic=topic)

    def _look_around(self):
        random = self.venue.random("looks")
        while not self.hush.wait(1):
            client = random.choice(list(self.venue.clients.values()))
            if life := client.node.life:
                client.read(life, random.choice(self.venue.rooms_of(client.name)))
                if random.random() < 0.3:
                    client.search(life, WORDS)

    def _settle(self):
        """Everyone has a last word, which shows that no fault has left a node mute."""
        self.record.note("healed")

        def last_word(name):
            client, room = self.venue.clients[name], self.venue.rooms["lounge"]
            if name == NEW_DEVICE:
                client.join(room)
            client.insist(**client.draft(room, f"talk of {name}, the last"), last=True)

        self._each(self._running(), last_word)
        for browser in self.venue.browsers.values():
            browser.say(self.venue.rooms["lounge"], last=True)
        self._await_agreement("settled", SETTLE_S)
        until = time.monotonic() + READING_S
        while time.monotonic() < until and not all(map(self._is_in_order, self.venue.stock.values())):
            time.sleep(1)

    @staticmethod
    def _is_in_order(stock):
        def true_order(shown):
            return sorted((id for id in shown if shown[id]["type"] == "m.room.message"), key=lambda id: shown[id]["order"])

        return not stock.client.node.life or all(stock.shown(room) == true_order(shown) for room, shown in stock.client.screen.items())

    def _await_agreement(self, kind, seconds):
        until, calm = time.monotonic() + seconds, 0
        while calm < 3 and time.monotonic() < until:
            self._rejoin_after_a_late_kick()
            calm = calm + 1 if self._is_calm() else 0
            time.sleep(1)
        self.record.note(kind, in_time=calm == 3)

    def _rejoin_after_a_late_kick(self):
        """The kicked user comes back when a post is refused. One who learns of the kick after the talk has ended must come back too."""
        client, room = self.venue.clients[KICKED], self.venue.rooms["moderated"]
        if self.hush.is_set() and not self.has_rejoined and room not in client.screen:
            self._rejoin(client, room)

    def _is_calm(self):
        screens = {}
        for name in self._running():
            client = self.venue.clients[name]
            if client.call(client.node.life, "GET", f"{EXTENSIONS}/status")[1].get("catching_up", True):
                return False
            for room in self.venue.rooms_of(name):
                shown = client.screen.get(room)
                if shown is None and name in (BANNED, BANNED_GUEST, NEW_DEVICE):
                    continue
                if shown is None or screens.setdefault(room, shown.keys()) != shown.keys():
                    return False
                if any(event["delivery"] == "only_on_this_device" and id not in client.has_left and event["sender"] == client.user
                       for id, event in shown.items()):
                    return False
        return True

    def _read_all(self):
        for name in self._running():
            client, life = self.venue.clients[name], self.venue.clients[name].node.life
            client.search(life, WORDS, final=True)
            for room in self.venue.rooms_of(name):
                if client.read(life, room, final=True) is not None:
                    summary = client.call(life, "GET", f"{EXTENSIONS}/rooms/{quote(room)}/summary")[1]
                    state = client.call(life, "GET", f"{API}/rooms/{quote(room)}/state")[1]
                    client.note("state", life, room=room, summary=summary,
                                ids=sorted(event["event_id"] for event in state))

    def _export_all(self):
        def export(name):
            for title in ("moderated", "lounge"):
                self.venue.nodes[name].export(self.venue.rooms[title], final=True)

        self._each([hall[0] for hall in HALLS.values()], export)

    def _running(self):
        return [name for name, client in self.venue.clients.items() if client.node.life]

    @staticmethod
    def _each(names, act):
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(act, names))

    def _spawn(self, task, *arguments):
        def guarded():
            try:
                task(*arguments)
            except Exception:
                self.record.note("tool failed", trace=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread
