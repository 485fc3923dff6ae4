"""A browser that keeps its own key and moves between hosts, as docs/client-api.md and docs/app.md describe one."""

import time
from urllib.parse import quote

from badge import ENROLMENT, decode, encode
from client import API, EXTENSIONS, Client

RECENT = 30  # given to each new host, even if a second node is known to hold them
BATCH = 20
NEEDS_LENGTH_MAX = 48_000
IDS_PER_REQUEST = 64
MOVE_CHANCE = 0.2


class Browser(Client):
    """It signs each message once. It leaves a host that fails, and now and then one that does not."""

    patience_s = 3

    def __init__(self, name, user, hosts, badge, random):
        super().__init__(name, user, hosts[0])
        self.hosts, self.random = hosts, random
        self.key = badge.with_seed(random.randbytes(32))
        self.enrolment = encode(badge.enrolment(self.key.verifying_key()))
        self.session, self.life, self.signed, self.secrets = None, None, [], []
        self.seen_times = {}  # for each room, the latest time in the order that it has read
        self.needs = {}  # for each room, the events of others that its own need, as the keys of a dict

    @property
    def token(self):
        return self.session

    def join(self, room, seconds=120):
        def attempt():
            status, answer = self._ask("join", "POST", f"{API}/rooms/{quote(room)}/join", {})
            if status == 428 and self._keep_needs(room, answer):
                signature = self._sign(room, answer)["upload"]["signature"]
                status, _ = self._ask("join", "POST", f"{EXTENSIONS}/drafts/{answer['draft_id']}", {"signature": signature})
            return status == 200

        self._at_any_host(attempt, seconds)

    def say(self, room, seconds=120, last=False):
        text, signed = f"talk of {self.name}, {next(self.numbers)}", []
        if self.random.random() < MOVE_CHANCE:
            self.life = None

        def attempt():
            if not signed:
                signed.extend(self._draft_and_sign(room, text, last))
            return signed and self._deliver(signed)

        self._at_any_host(attempt, seconds)

    def _draft_and_sign(self, room, text, last):
        body, target = {"msgtype": "m.text", "body": text}, self._something_to_answer(room)
        if target:
            body["m.relates_to"] = {"m.in_reply_to": {"event_id": target}}
        times = [each["time"] for each in self.signed if each["room"] == room]
        earliest = max(times + [self.seen_times.get(room, -1)]) + 1
        path = f"{API}/rooms/{quote(room)}/send/m.room.message/t{next(self.numbers)}?chat.harbor.not_before={earliest}"
        status, draft = self._ask("draft", "PUT", path, body, room=room, target=target)
        if status != 428 or int(draft["time"]) < earliest or not self._keep_needs(room, draft):
            return []
        signed = self._sign(room, draft)
        self.note("signed", self.life, host=self.node.name, room=room, text=text, target=target, last=last,
                  name=signed["upload"]["transaction_id"])
        return [signed]

    def _something_to_answer(self, room):
        if self.random.random() < 0.6:
            return None
        page = self.call(self.life, "GET", f"{API}/rooms/{quote(room)}/messages?dir=b&limit=5")[1]
        for event in page.get("chunk", []):
            self.seen_times[room] = max(self.seen_times.get(room, -1), int(event["unsigned"]["chat.harbor.order"][:16], 16))
        return next((event["event_id"] for event in page.get("chunk", []) if event["content"].get("body")), None)

    def _keep_needs(self, room, draft):
        needs, wanted = list(draft["needs"]), list(draft["more_needs"])
        asked = set(wanted)
        while wanted:
            status, page = self._ask("needs", "POST", f"{EXTENSIONS}/needs", {"ids": wanted[:IDS_PER_REQUEST]})
            if status != 200:
                return False
            needs += page["needs"]
            wanted = wanted[IDS_PER_REQUEST:] + [each for each in page["more_needs"] if each not in asked]
            asked.update(wanted)
        self.needs.setdefault(room, {}).update(dict.fromkeys(needs))
        return True

    def _sign(self, room, draft):
        signature = encode(self.key.sign("event", decode(draft["signed_content"])))
        self.signed.append({"room": room, "time": int(draft["time"]), "has_left": False, "drafter": self.node, "is_confirmed": False,
                            "upload": {"draft": draft["draft"], "signature": signature, "transaction_id": draft["draft_id"]}})
        return self.signed[-1]

    def _deliver(self, events):
        """In a room where an event then waits, the host is given all that the browser has."""
        if not self._upload(events):
            return False
        for room in dict.fromkeys(each["room"] for each in events if each["waits"]):
            needs = sorted(self.needs.get(room, ()), key=lambda need: not decode(need).startswith(ENROLMENT))
            while needs:
                batch = [needs.pop(0)]
                while needs and sum(map(len, batch)) + len(needs[0]) < NEEDS_LENGTH_MAX:
                    batch.append(needs.pop(0))
                if self._ask("upload", "POST", f"{EXTENSIONS}/events", {"needs": batch, "events": []})[0] != 200:
                    return False
            if not self._upload([each for each in self.signed if each["room"] == room]):
                return False
        return True

    def _upload(self, events):
        for start in range(0, len(events), BATCH):
            batch = events[start:start + BATCH]
            status, answer = self._ask("upload", "POST", f"{EXTENSIONS}/events", {"events": [each["upload"] for each in batch]})
            if status != 200:
                return False
            for signed, outcome in zip(batch, answer["events"]):
                signed["has_left"] |= outcome.get("delivery", "only_on_this_device") != "only_on_this_device"
                signed["is_confirmed"] |= outcome["verdict"] == "accepted" and signed["drafter"] is not self.node
                signed["waits"] = outcome["verdict"] == "waiting"
                self.note("uploaded", self.life, host=self.node.name, name=signed["upload"]["transaction_id"],
                          id=outcome["event_id"], verdict=outcome["verdict"])
        return True

    def _at_any_host(self, attempt, seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            if ((self.life and self.life is self.node.life) or self._move()) and attempt():
                return
            self.life = None
            time.sleep(0.3)

    def _move(self):
        self.node = self.random.choice(self.hosts)
        self.life, self.session = self.node.life, None
        if not self.life:
            return False
        proof = {"enrolment": self.enrolment}
        status, offer = self._ask("challenge", "POST", f"{EXTENSIONS}/device/challenge", proof)
        if status != 200:
            return False
        proof |= {"challenge": offer["challenge"], "proof": encode(self.key.sign("login", decode(offer["challenge"])))}
        status, answer = self._ask("login", "POST", f"{EXTENSIONS}/device/login", proof)
        if status != 200:
            return False
        self.session = answer["access_token"]
        self.secrets.append(self.session)
        last_of_room = {each["room"]: each for each in self.signed}
        older = [each for each in self.signed[:-RECENT] if not each["has_left"] or last_of_room[each["room"]] is each
                 or not each["is_confirmed"] and each["drafter"] is not self.node]
        return self._deliver(older + self.signed[-RECENT:])

    def _ask(self, verb, method, path, body, **facts):
        began = self.record.now()
        status, response = self.call(self.life, method, path, body)
        self.note("browser", self.life, host=self.node.name, began=began, verb=verb, status=status,
                  error=response.get("errcode"), verdict=response.get("chat.harbor.verdict"), **facts)
        return status, response
