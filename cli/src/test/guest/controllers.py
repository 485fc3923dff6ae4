"""Bluetooth 5 LE controllers within reach of one another, for Linux's virtual HCI driver.

    controllers.py COUNT

BlueZ's own emulator, btvirt 5.66, mixes up handles once a controller has two connections, and lets
two controllers connect to each other twice. This one has just the commands that Linux uses to
advertise, scan and connect (Core Specification 5.0, volume 2, part E). It loses nothing, and prints
each advertisement that it is given.
"""

import os
import select
import struct
import sys
import time

COMMAND, ACL, EVENT = 1, 2, 4
UNKNOWN_CONNECTION, CONNECTION_TIMEOUT, DISALLOWED, CLOSED_BY_HOST = 0x02, 0x08, 0x0C, 0x16
ADVERTISE_EVERY_SECONDS = 0.5

# The answers that never change. Other commands that are not handled just succeed.
ANSWERS = {
    0x1001: struct.pack("<BHBHH", 9, 0, 9, 0xFFFF, 0),  # version 5.0
    0x1002: bytes(37) + b"\xe0" + bytes(26),  # commands: extended scanning and connecting
    0x1003: bytes(4) + b"\x60" + bytes(3),  # features: LE, and no classic Bluetooth
    0x2002: struct.pack("<HB", 251, 8),  # buffers
    0x2003: b"\x00\x10" + bytes(6),  # LE features: extended advertising
    0x201C: b"\xff" * 5 + b"\x03" + bytes(2),  # all roles can be combined
    0x2036: b"\x00",  # the transmit power of an advertising set
    0x203B: b"\x04",  # the number of advertising sets
}


class Controller:
    def __init__(self, number, everyone):
        self.number, self.everyone = number, everyone
        self.address = bytes([number + 1, 0, 0, 1, 0xAA, 0])
        self.peers = {}  # by connection handle: the other controller, and its handle
        self.handles_given = 0
        self.reset()
        self.fd = os.open("/dev/vhci", os.O_RDWR)
        os.write(self.fd, b"\xff\x00")

    def reset(self):
        for other, handle in self.peers.values():
            other.disconnected(handle, CONNECTION_TIMEOUT)
        self.peers = {}
        self.data, self.advertising = {}, set()  # by advertising set
        self.scanning = self.active = self.filters_duplicates = False
        self.seen = set()
        self.dialling = None

    def event(self, code, parameters):
        os.write(self.fd, bytes([EVENT, code, len(parameters)]) + parameters)

    def le_event(self, code, parameters):
        self.event(0x3E, bytes([code]) + parameters)

    def complete(self, opcode, answer=b"", status=0):
        self.event(0x0E, struct.pack("<BHB", 1, opcode, status) + answer)

    def pending(self, opcode, status=0):
        self.event(0x0F, struct.pack("<BBH", status, 1, opcode))

    def read(self):
        packet = os.read(self.fd, 1024)
        if packet[0] == COMMAND:
            self.command(int.from_bytes(packet[1:3], "little"), packet[4:])
        elif packet[0] == ACL:
            self.forward(int.from_bytes(packet[1:3], "little"), packet[3:])

    def forward(self, header, rest):
        handle, continues = header & 0xFFF, header & 0x1000
        if handle not in self.peers:
            return
        other, other_handle = self.peers[handle]
        os.write(other.fd, struct.pack("<BH", ACL, other_handle | (continues or 0x2000)) + rest)
        self.event(0x13, struct.pack("<BHH", 1, handle, 1))

    def command(self, opcode, arguments):
        if opcode in (0x0406, 0x2013, 0x2016):
            self.connection_command(opcode, arguments)
        elif opcode == 0x2043:  # create a connection
            self.pending(opcode, DISALLOWED if self.dialling else 0)
            self.dialling = self.dialling or arguments[3:9]
        elif opcode == 0x200E:  # cancel that
            self.complete(opcode, status=0 if self.dialling else DISALLOWED)
            if self.dialling:
                self.connected(UNKNOWN_CONNECTION, 0, 0, self.dialling)
            self.dialling = None
        else:
            self.configure(opcode, arguments)
            self.complete(opcode, self.address if opcode == 0x1009 else ANSWERS.get(opcode, b""))

    def configure(self, opcode, arguments):
        if opcode == 0x0C03:
            self.reset()
        elif opcode == 0x2037:  # advertising data
            self.data[arguments[0]] = arguments[4 : 4 + arguments[3]]
            print(f"hci{self.number} advertises {self.data[arguments[0]].hex()}", flush=True)
        elif opcode == 0x2039:  # enable or disable the sets named, or all
            sets = set(arguments[2::4][: arguments[1]]) or set(self.advertising)
            self.advertising = self.advertising | sets if arguments[0] else self.advertising - sets
        elif opcode == 0x2041:  # scan parameters
            self.active = arguments[3]
        elif opcode == 0x2042:  # enable or disable scanning
            self.scanning, self.filters_duplicates, self.seen = arguments[0], arguments[1], set()

    def connection_command(self, opcode, arguments):
        handle = int.from_bytes(arguments[:2], "little")
        self.pending(opcode, 0 if handle in self.peers else UNKNOWN_CONNECTION)
        if handle not in self.peers:
            return
        if opcode == 0x0406:  # disconnect
            other, other_handle = self.peers[handle]
            other.disconnected(other_handle, arguments[2])
            self.disconnected(handle, CLOSED_BY_HOST)
        elif opcode == 0x2013:  # update the connection's interval
            self.le_event(0x03, b"\x00" + arguments[:2] + arguments[4:10])
        else:  # read the other end's features
            self.le_event(0x04, b"\x00" + arguments[:2] + ANSWERS[0x2003])

    def connected(self, status, handle, role, address):
        timing = struct.pack("<HHHB", 24, 0, 400, 0)
        self.le_event(0x0A, struct.pack("<BHBB", status, handle, role, 0) + address + bytes(12) + timing)

    def disconnected(self, handle, reason):
        del self.peers[handle]
        self.event(0x05, struct.pack("<BHB", 0, handle, reason))

    def new_handle(self):
        self.handles_given += 1
        return self.handles_given

    def advertise(self):
        for number in list(self.advertising):
            for other in self.everyone:
                if other is not self and number in self.advertising:
                    other.hear(self, number)

    def hear(self, advertiser, number):
        is_connected = any(other is advertiser for other, _ in self.peers.values())
        if self.dialling == advertiser.address and not is_connected:
            self.connect(advertiser, number)
        elif self.scanning and not (self.filters_duplicates and advertiser in self.seen):
            self.seen.add(advertiser)
            self.report(0x13, advertiser, advertiser.data.get(number, b""))
            if self.active:
                self.report(0x1B, advertiser, b"")

    def report(self, kind, advertiser, data):
        head = struct.pack("<BHB6sBBBbb9xB", 1, kind, 0, advertiser.address, 1, 0, 0xFF, 127, -60, len(data))
        self.le_event(0x0D, head + data)

    def connect(self, advertiser, number):
        """A connection ends the advertising that led to it, as on a real controller."""
        ours, theirs = self.new_handle(), advertiser.new_handle()
        self.dialling = None
        self.peers[ours], advertiser.peers[theirs] = (advertiser, theirs), (self, ours)
        self.connected(0, ours, 0, advertiser.address)
        advertiser.connected(0, theirs, 1, self.address)
        advertiser.advertising.remove(number)
        advertiser.le_event(0x12, struct.pack("<BBHB", 0, number, theirs, 0))


def main():
    everyone = []
    for number in range(int(sys.argv[1])):
        everyone.append(Controller(number, everyone))
    by_fd = {each.fd: each for each in everyone}
    due = time.monotonic()
    while True:
        for fd in select.select(by_fd, [], [], max(0, due - time.monotonic()))[0]:
            by_fd[fd].read()
        if time.monotonic() >= due:
            due = time.monotonic() + ADVERTISE_EVERY_SECONDS
            for each in everyone:
                each.advertise()


main()
