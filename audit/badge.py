"""A printed badge, read and used as docs/protocol.md says. The signing is RFC 8032's, and is not fit for real secrets."""

import base64
import copy
import hashlib

P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
X, Y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P
ENROLMENT = b"\x40"


def encode(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def decode(text):
    return base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))


class Badge:
    def __init__(self, printed):
        data = decode(printed.strip().partition("?")[0].rpartition("/")[2])
        self.venue_key, self.public, self.seed = data[:32], data[32:-32], data[-32:]

    def with_seed(self, seed):
        """Signs as a device of the same venue."""
        device = copy.copy(self)
        device.seed = seed
        return device

    def verifying_key(self):
        return times_base(self._secret())

    def enrolment(self, device_key):
        event = ENROLMENT + self.public + device_key
        return event + self.sign("event", event)

    def sign(self, purpose, content):
        label = f"harbor/1/{purpose}".encode()
        statement = bytes([len(label)]) + label + self.venue_key + content
        secret = self._secret()
        nonce = hashed(hashlib.sha512(self.seed).digest()[32:] + statement)
        commitment = times_base(nonce)
        response = (nonce + hashed(commitment + times_base(secret) + statement) * secret) % L
        return commitment + response.to_bytes(32, "little")

    def _secret(self):
        return int.from_bytes(hashlib.sha512(self.seed).digest()[:32], "little") & (1 << 254) - 8 | 1 << 254


def hashed(data):
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % L


def times_base(number):
    total, power = (0, 1, 1, 0), (X, Y, 1, X * Y % P)
    for bit in reversed(f"{number:b}"):
        total, power = add(total, power) if bit == "1" else total, add(power, power)
    x, y = (each * pow(total[2], -1, P) % P for each in total[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def add(one, two):
    a, b = (one[1] - one[0]) * (two[1] - two[0]), (one[1] + one[0]) * (two[1] + two[0])
    c, d = 2 * one[3] * two[3] * D, 2 * one[2] * two[2]
    e, f, g, h = (each % P for each in (b - a, d - c, d + c, b + a))
    return e * f % P, g * h % P, f * g % P, e * h % P
