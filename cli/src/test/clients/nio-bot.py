"""matrix-nio as a puppet (see puppet.js).

It keeps no timeline. This shows what a plain program on it would: each message that a callback was
given, in that order, and /messages when it scrolls back.
"""

import asyncio
import json
import sys

import nio


class Refusal(Exception):
    pass


def ok(response):
    if isinstance(response, nio.ErrorResponse):
        raise Refusal(response.status_code or str(response))
    return response


def describe(sources):
    """The messages among raw events, with their replies, reactions and redactions applied."""
    events = {each["event_id"]: each for each in sources}
    redactions = {each["redacts"]: each for each in sources if "redacts" in each}
    lines = {}
    for key, event in events.items():
        relation = event["content"].get("m.relates_to", {})
        redaction = redactions.get(key) or event.get("unsigned", {}).get("redacted_because")
        if event["type"] == "m.room.message" and redaction:
            lines[key] = f"(deleted: {redaction['content'].get('reason', '')})"
        elif event["type"] == "m.room.message":
            answered = lines.get(relation.get("m.in_reply_to", {}).get("event_id"))
            lines[key] = event["content"]["body"] + (f" (re: {answered})" if answered else "")
        elif event["type"] == "m.reaction" and not redaction and relation["event_id"] in lines:
            lines[relation["event_id"]] += f" [{relation['key']}]"
    return list(lines.values())


class Verbs:
    async def logIn(self, url, user, password):
        self.client = nio.AsyncClient(url, user)
        ok(await self.client.login(password))
        await self.listen()

    async def useToken(self, url, user, token):
        self.client = nio.AsyncClient(url, user)
        self.client.restore_login(user, "OWNER", token)
        await self.listen()

    async def listen(self):
        self.heard = []
        self.client.add_event_callback(lambda _, event: self.heard.append(event.source), nio.Event)
        ok(await self.client.sync())
        self.syncing = asyncio.create_task(self.client.sync_forever(timeout=30_000))

    async def directory(self):
        """This version has no call of its own for it."""
        response = await self.client.send("GET", f"/_matrix/client/r0/publicRooms?access_token={self.client.access_token}")
        return [room["name"] for room in (await response.json())["chunk"]]

    async def rooms(self):
        return [room.display_name for room in self.client.rooms.values()]

    async def join(self, room):
        self.room = ok(await self.client.join(room)).room_id

    async def send(self, text, **more):
        ok(await self.client.room_send(self.room, "m.room.message", {"msgtype": "m.text", "body": text, **more}))

    async def reply(self, to, text):
        await self.send(text, **{"m.relates_to": {"m.in_reply_to": {"event_id": self.find(to)}}})

    async def shown(self):
        return describe(self.heard)

    async def scrollBack(self):
        history, start = [], self.client.next_batch
        while start:
            page = ok(await self.client.room_messages(self.room, start, limit=10))
            history += [event.source for event in page.chunk]
            start = page.end if page.chunk else None
        return describe(history[::-1])

    async def markRead(self):
        last = self.heard[-1]["event_id"]
        ok(await self.client.room_read_markers(self.room, last, last))

    async def remove(self, text):
        ok(await self.client.room_redact(self.room, self.find(text)))

    async def kick(self, user):
        ok(await self.client.room_kick(self.room, user))

    async def ban(self, user):
        ok(await self.client.room_ban(self.room, user))

    async def unban(self, user):
        ok(await self.client.room_unban(self.room, user))

    def find(self, text):
        return next(each["event_id"] for each in self.heard if each["content"].get("body") == text)


async def main():
    verbs = Verbs()
    while line := await asyncio.to_thread(sys.stdin.readline):
        verb, *words = json.loads(line)
        try:
            answer = {"result": await getattr(verbs, verb)(*words)}
        except Refusal as refusal:
            answer = {"error": str(refusal)}
        print(">", json.dumps(answer), flush=True)
    await verbs.client.close()


asyncio.run(main())
