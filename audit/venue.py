"""The venue: three halls with different radios, which reach each other with or without home."""

import random
import subprocess
import time
from pathlib import Path

from badge import Badge
from browser import Browser
from client import Client
from guest import Guest
from node import HARBOR, Node
from relay import Air, Cell, Internet
from stock import StockSync

# The first of each hall is its gateway. The second never loses its disk, so that checks can be strict.
HALLS = {hall: [f"{hall}-gateway"] + [f"{hall}{n}" for n in range(1, 5)] for hall in "abc"}
MODERATOR, BANNED, KICKED = "a1", "b1", "c1"
GUESTS = {f"{host}+{n}": host for host, count in {"a-gateway": 4, "b-gateway": 2, "c-gateway": 2, "home": 2}.items()
          for n in range(1, count + 1)}
BROWSERS = ["browser1", "browser2", "browser3"]
BANNED_GUEST, REVOKED_GUEST = "a-gateway+4", "c-gateway+2"
TWINS = {"c-gateway+1": "home+1"}  # one badge, signed in at two hosts
INVITED = [MODERATOR, "c2", "a-gateway+1"]
# Beside the sync with extensions, these have one without. The guests among them log in by password.
STOCK = ["a-gateway+2", "b-gateway+2", "c-gateway+2", "home+2", "a2", "b3", "c3"]
NEW_DEVICE = "b1-again"
CELLS = [
    Cell("wifi", "broadcast", 1400, 0.02, HALLS["a"] + [NEW_DEVICE]),
    Cell("bluetooth", "broadcast", 244, 1.0, HALLS["b"] + ["a1", "c1"]),
    Cell("wifi", "unicast", 1400, 0.05, HALLS["c"]),
]
NAMES = ["home", *(name for hall in HALLS.values() for name in hall), NEW_DEVICE]
HOUR_MS = 3_600_000


class Venue:
    def __init__(self, seed, out, disks, record):
        self.seed, self.out, self.disks, self.record = seed, out, disks, record
        self.folder = disks / "venue"
        self.air = Air(CELLS, NAMES, self.random("air"))
        self.uplinks = {hall[0]: Internet() for hall in HALLS.values()}
        self.nodes, self.badges = {}, {}
        self._harbor("init")
        self._issue("home", ["home"])
        self._issue("gateway", [hall[0] for hall in HALLS.values()])
        self._issue("organiser", [MODERATOR])
        self._issue("attendee", [name for name in [*NAMES[:-1], *GUESTS, *BROWSERS] if name not in self.badges and name not in TWINS])
        self.badges |= {name: self.badges[other] for name, other in (TWINS | {NEW_DEVICE: BANNED}).items()}
        fast, slow = self.random("clocks").sample(NAMES[:-1], 2)
        skews_ms = {fast: 3 * HOUR_MS, slow: -3 * HOUR_MS}
        for name in NAMES:
            self.nodes[name] = self._node(name, skews_ms.get(name, 0))
        self.clients = {name: Client(name, self._user(name), node) for name, node in self.nodes.items()}
        for name, host in GUESTS.items():
            badge = Badge(self.badges[name].read_text())
            self.clients[name] = Guest(name, self._user(name), self.nodes[host], badge, by_password=name in STOCK)
        hosts = [self.nodes[name] for name in sorted(set(GUESTS.values()))]
        self.browsers = {name: Browser(name, self._user(name), hosts, Badge(self.badges[name].read_text()), self.random(name))
                         for name in BROWSERS}
        self.stock = {name: StockSync(self.clients[name]) for name in STOCK}
        self.rooms = {
            "moderated": self._room("Moderated"),
            "lounge": self._room("Lounge"),
            "news": self._room("News", "--kind=announcements"),
            "private": self._room("Private", "--kind=invite", *(f"--invite={self.badges[name].stem}" for name in INVITED[1:])),
        }
        record.note("venue", seed=seed, rooms=self.rooms, halls=HALLS, skews_ms=skews_ms, epoch_s=time.time() - record.now(),
                    cells=[cell.members for cell in CELLS] + [["home", *(h[0] for h in HALLS.values())]],
                    users={name: client.user for name, client in self.clients.items()}, hosts=GUESTS,
                    browsers={name: browser.user for name, browser in self.browsers.items()},
                    moderator=MODERATOR, invited=INVITED, stock=STOCK, new_device=NEW_DEVICE)

    def random(self, purpose):
        return random.Random(f"{self.seed}/{purpose}")

    def rooms_of(self, name):
        return [room for title, room in self.rooms.items()
                if title != "private" or name in INVITED]

    def clients_of(self, node):
        return [client for client in self.clients.values() if client.node is node]

    def revoke(self, name, through):
        """The revocation enters at another node than the guest's host."""
        self._harbor("revoke", self.badges[name].stem, f"--history={through.data}", "--force")
        through.kill()
        through.flags.append(f"--import={self.folder / 'venue.events'}")
        through.start()

    def _user(self, name):
        return f"@{self.badges[name].stem}:harbor"

    def _node(self, name, skew_ms):
        role = "home" if name == "home" else "gateway" if name.endswith("gateway") else "phone"
        flags = ["--listen=127.0.0.1:0"] if role == "home" else []
        flags += [f"--home=127.0.0.1:{self.uplinks[name].port}"] if role == "gateway" else []
        flags += [f"--badge={self.badges[name]}", f"--clock-skew-ms={skew_ms}", *self.air.flags(name)]
        return Node(name, role, flags, self)

    def _issue(self, role, names):
        self.badges.update(zip(names, map(Path, self._harbor("badge", f"--role={role}", *names).split())))

    def _room(self, *arguments):
        return f"!{self._harbor('room', *arguments).strip()}:harbor"

    def _harbor(self, verb, *arguments):
        return subprocess.run([HARBOR, "venue", verb, self.folder, *arguments], check=True,
                              text=True, stdout=subprocess.PIPE).stdout
