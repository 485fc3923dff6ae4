"""The network between the nodes: the air for their radios, and the way to the home server."""

import contextlib
import heapq
import itertools
import select
import socket
import struct
import threading
import time
from typing import NamedTuple

MEDIA = ("bluetooth", "wifi")
ATTACH, TRANSMIT, NEIGHBOURS, RECEIVE = range(4)
LOSS, DUPLICATES, DAMAGE = 0.10, 0.01, 0.002


class Cell(NamedTuple):
    medium: str
    mode: str
    mtu: int
    delay_s: float
    members: list


class Radio(NamedTuple):
    address: tuple
    life: bytes
    peer: int


class Air:
    """Speaks `AirDatagram`. It loses, delays, reorders, repeats and damages frames."""

    def __init__(self, cells, stations, random):
        self.cells, self.stations, self.random = cells, stations, random
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.bind(("127.0.0.1", 0))
        self.radios, self.flying, self.numbers = {}, [], itertools.count(1)
        self.islands = []  # sets of nodes that hear nobody outside, and are not heard there
        self.deaf = set()
        self.off = set()
        threading.Thread(target=self._run, daemon=True).start()

    def flags(self, name):
        port = self.socket.getsockname()[1]
        radios = [f"--radio={cell.medium}:{cell.mode}:{cell.mtu}@127.0.0.1:{port}"
                  for cell in self.cells if name in cell.members]
        return radios + [f"--station={self.stations.index(name)}"]

    def _run(self):
        while True:
            while self.flying and self.flying[0][0] <= time.monotonic():
                _, _, address, datagram = heapq.heappop(self.flying)
                self.socket.sendto(datagram, address)
            if select.select([self.socket], [], [], 0.005)[0]:
                self._take(*self.socket.recvfrom(8192))

    def _take(self, datagram, address):
        kind, name, medium = datagram[1], self.stations[datagram[2]], MEDIA[datagram[3]]
        cell = next(c for c in self.cells if c.medium == medium and name in c.members)
        near = {other: self.radios[other, medium] for other in cell.members
                if (other, medium) in self.radios and self._in_range(name, other)}
        own = self.radios.get((name, medium))
        if kind == ATTACH:
            if own is None or own.life != datagram[4:]:
                self.radios[name, medium] = Radio(address, datagram[4:], next(self.numbers))
            peers = [radio.peer for radio in near.values()] if cell.mode == "unicast" else []
            self.socket.sendto(struct.pack(f">BBqqB{len(peers)}i", 1, NEIGHBOURS, 1,
                                           next(self.numbers), len(peers), *peers), address)
        elif kind == TRANSMIT and own:
            (to,) = struct.unpack(">i", datagram[4:8])
            head = struct.pack(">BBi", 1, RECEIVE, own.peer if cell.mode == "unicast" or medium == "wifi" else -1)
            if to == -1 and cell.mode == "unicast":
                return  # Multicast is filtered.
            for other, radio in near.items():
                if to in (-1, radio.peer) and other not in self.deaf:
                    self._launch(cell, radio.address, head, bytearray(datagram[8:]))

    def _in_range(self, one, other):
        return (one != other and other not in self.off
                and all((one in island) == (other in island) for island in list(self.islands)))

    def _launch(self, cell, address, head, frame):
        if self.random.random() < LOSS:
            return
        if frame and self.random.random() < DAMAGE:
            frame[self.random.randrange(len(frame))] ^= 1 << self.random.randrange(8)
        for _ in range(2 if self.random.random() < DUPLICATES else 1):
            due = time.monotonic() + cell.delay_s * self.random.uniform(0.8, 1.2)
            heapq.heappush(self.flying, (due, next(self.numbers), address, head + frame))


class Internet:
    """A TCP proxy to the home server. An outage stalls every stream, silently and for good."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.home_port, self.causes, self.outages = None, [], 0
        self.stalled = []  # kept, so that they are not closed
        threading.Thread(target=self._accept, daemon=True).start()

    @contextlib.contextmanager
    def stall(self):
        self.causes.append(None)
        self.outages += 1
        try:
            yield
        finally:
            self.causes.pop()

    def _accept(self):
        while True:
            caller = self.listener.accept()[0]
            threading.Thread(target=self._carry, args=[caller], daemon=True).start()

    def _carry(self, caller):
        outages = self.outages
        if self.causes or self.home_port is None:
            return self.stalled.append(caller)
        with contextlib.suppress(OSError):
            home = socket.create_connection(("127.0.0.1", self.home_port))
            while True:
                for end in select.select([caller, home], [], [])[0]:
                    data = end.recv(65536)
                    if outages != self.outages:
                        return self.stalled.extend([caller, home])
                    if not data:
                        raise ConnectionResetError
                    (home if end is caller else caller).sendall(data)
        caller.close()
