"""A user's Matrix client. It notes all that it asks, is told and is shown."""

import heapq
import http.client
import itertools
import json
import time
from urllib.parse import quote

API = "/_matrix/client/v3"
EXTENSIONS = "/_matrix/client/unstable/chat.harbor"
FILTER = quote(json.dumps({"room": {"timeline": {"limit": 50}, "include_leave": True}}))


def digest(event):
    content, unsigned = event["content"], event["unsigned"]
    answered = content.get("m.relates_to", {}).get("m.in_reply_to", {}).get("event_id")
    return {"id": event["event_id"], "order": unsigned["chat.harbor.order"], "type": event["type"],
            "sender": event["sender"], "stamp": event["origin_server_ts"], "text": content.get("body"),
            "target": answered or event.get("redacts"),
            "delivery": unsigned.get("chat.harbor.delivery")}


def appeared(change):
    """State events that came late and lost are history too. Merging, unlike sorting, hides no disorder."""
    lists = change.get("timeline", {}).get("events", []), change.get("chat.harbor.superseded", [])
    return list(heapq.merge(*(map(digest, each) for each in lists), key=lambda event: event["order"]))


class Client:
    patience_s = 45

    def __init__(self, name, user, node):
        self.name, self.user, self.node, self.record = name, user, node, node.record
        self.device = None  # the key of a hosted one
        self.numbers = itertools.count()
        self.screen = {}  # room -> id -> event
        self.screen_life = None
        self.has_left = set()

    @property
    def token(self):
        return self.node.password

    def is_let_in(self, life):
        return True

    def note(self, kind, life, **facts):
        """In the record a guest stands under its own name, with its host's disk."""
        self.record.note(kind, node=self.name, disk=life.disk, **facts)

    def call(self, life, method, path, body=None, token=...):
        """Returns the status, which is None if no answer came, and the response."""
        token = self.token if token is ... else token
        began, status, response = self.record.now(), None, {}
        connection = http.client.HTTPConnection("127.0.0.1", life.port, timeout=self.patience_s)
        try:
            connection.request(method, path, None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {token}"} if token else {})
            answer = connection.getresponse()
            status, response = answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        secret = path.endswith(("/login", "/password"))
        self.record.exchange(began=began, node=self.name, method=method, path=path,
                             body=None if secret else body, status=status,
                             response=None if secret else response)
        return status, response

    def draft(self, room, text=None, target=None):
        """A message, a reply or, with no text, a redaction. It may be written many times."""
        number = next(self.numbers)
        if text is None:
            path, body = f"redact/{quote(target)}/t{number}", {}
        else:
            path, body = f"send/m.room.message/t{number}", {"msgtype": "m.text", "body": text}
            if target:
                body["m.relates_to"] = {"m.in_reply_to": {"event_id": target}}
        return dict(verb="send", room=room, method="PUT", path=path, body=body, text=text,
                    target=target, transaction=f"{self.name}/{number}")

    def write(self, life, verb, room, method, path, body, **facts):
        if not self.is_let_in(life):
            return None, {}
        began = self.record.now()
        status, response = self.call(life, method, f"{API}/rooms/{quote(room)}/{path}", body)
        self.note("write", life, device=self.device, began=began, verb=verb, room=room, status=status,
                  id=response.get("event_id"), error=response.get("errcode"),
                  verdict=response.get("chat.harbor.verdict"), **facts)
        return status, response

    def insist(self, seconds=120, **request):
        """Tries until there is a definite answer. Returns the status and the response."""
        until = time.monotonic() + seconds
        while True:
            life = self.node.life
            status, response = self.write(life, **request) if life else (None, {})
            if status not in (None, 503, 507) or time.monotonic() > until:
                return status, response
            time.sleep(1)

    def join(self, room, seconds=120):
        return self.insist(seconds, verb="join", room=room, method="POST", path="join", body={})

    def read(self, life, room, final=False):
        """The whole history, or None. Backwards, so that what arrives meanwhile leaves no hole."""
        if not self.is_let_in(life):
            return None
        began, events, place, catching_up = self.record.now(), [], "", False
        while True:
            path = f"{API}/rooms/{quote(room)}/messages?dir=b&limit=1000{place}"
            status, page = self.call(life, "GET", path)
            if status != 200:
                events = None
                break
            events[:0] = map(digest, reversed(page["chunk"]))
            catching_up |= page.get("chat.harbor.catching_up", False)
            if "end" not in page:
                break
            place = "&from=" + page["end"]
        self.note("view", life, began=began, room=room, status=status, events=events,
                  catching_up=catching_up or status == 503, final=final)
        return events

    def search(self, life, words, final=False):
        if not self.is_let_in(life):
            return
        began, found, place = self.record.now(), [], ""
        body = {"search_categories": {"room_events": {"search_term": words, "filter": {"limit": 50}}}}
        while True:
            status, page = self.call(life, "POST", f"{API}/search{place}", body)
            page = page.get("search_categories", {}).get("room_events", {})
            found += [digest(each["result"]) | {"room": each["result"]["room_id"]} for each in page.get("results", [])]
            if "next_batch" not in page:
                break
            place = "?next_batch=" + quote(page["next_batch"])
        self.note("search", life, began=began, words=words, status=status, found=found, final=final)

    def follow(self, stop):
        """Keeps the screen as docs/client-api.md says that a client should."""
        since = ""
        while not stop.is_set():
            life, began = self.node.life, self.record.now()
            path = f"{API}/sync?chat.harbor.extensions=true&timeout=2000&filter={FILTER}{since}"
            status, news = self.call(life, "GET", path) if life and self.is_let_in(life) else (None, {})
            if status == 200 and self._apply(life, began, news):
                since = "&since=" + news["next_batch"]
            time.sleep(0.02 if status == 200 else 0.2)

    def _apply(self, life, began, news):
        changes = {}
        for room, change in news["rooms"].get("join", {}).items():
            timeline = change.get("timeline", {})
            whole = timeline.get("limited", False)
            events = self.read(life, room) if whole else appeared(change)
            if events is None:
                return False
            changes[room] = {"whole": whole, "events": events,
                             "withdrawn": list(change.get("chat.harbor.withdrawn", {}))}
        afresh, delivery = news["chat.harbor.afresh"], news.get("chat.harbor.delivery", {})
        gone = list(news["rooms"].get("leave", {}))
        self.note("sync", life, began=began, afresh=afresh, rooms=changes, gone=gone,
                  delivery=delivery, status=news["chat.harbor.status"])
        self.screen = redraw(self.screen, afresh, gone, changes)
        self.screen_life = life
        self.has_left.update(id for id, state in delivery.items() if state != "only_on_this_device")
        return True


def redraw(screen, afresh, gone, changes):
    """Returns the screen after a sync. The old one stays as it was."""
    screen = {room: shown for room, shown in screen.items() if not afresh and room not in gone}
    for room, change in changes.items():
        shown = {} if change["whole"] else dict(screen.get(room, {}))
        for id in change["withdrawn"]:
            shown.pop(id, None)
        screen[room] = shown | {event["id"]: event for event in change["events"]}
    return screen
