"""What a node gives the people whom it hosts, taken before a fault so that the node alone can be asked for it afterwards."""
import asyncio
import json

from clients import EXT, V3, Client, Guest
from conference import digest
from keep_judge import Line
from keep_venue import Venue
from rig import Node


class Holdings:
    def __init__(self, venue: Venue, node: Node) -> None:
        self.venue, self.node = venue, node
        self.clients = [client for client in venue.people if client.host is node.host]
        self.talk: list[tuple[Client, Line]] = []
        self.files: list[tuple[Client, Line]] = []
        self.tokens: list[str] = []

    async def take(self) -> "Holdings":
        self.talk = await self.read_talk()
        for client, post in self.talk:
            if post["file"] and post["node"] == client.name and "delivery" in (await self.venue.persist(client, "GET", f"{EXT}/files/{post['event']}"))[1]:
                self.files.append((client, post))
        self.tokens = [token for client in self.clients if isinstance(client, Guest) for token in client.tokens.values()]
        return self

    async def read_talk(self) -> list[tuple[Client, Line]]:
        """The posts that each client reads as they were written."""
        talk = []
        for client in self.clients:
            for room in [room for room in self.venue.rooms if client in room.members]:
                texts = {event["event_id"]: event["content"].get("body") for event in await self.venue.read(client, room, gap="cross")}
                talk += [(client, post) for post in room.posts if texts.get(post["event"]) == post["words"]]
        return talk

    async def must_outlast(self, what: str) -> None:
        venue, name = self.venue, self.node.name
        await venue.persist(self.node, "GET", V3 + "/joined_rooms")
        for token in self.tokens:
            venue.expect(f"a sign-in outlasts {what}", (await self.node.host.http(token, "GET", V3 + "/account/whoami"))[0], 200, name)
        read = {(client, post["id"]) for client, post in await self.read_talk()}
        for kind, sealed in ("open", False), ("private", True):
            if owed := [(client, post["id"]) for client, post in self.talk if post["sealed"] == sealed and "deleted" not in post]:
                venue.expect(f"{kind} talk outlasts {what}", [post for client, post in owed if (client, post) not in read], [], name)
        await asyncio.gather(*(self.must_have_file(client, post, what) for client, post in self.files))

    async def must_have_file(self, client: Client, post: Line, what: str) -> None:
        if "deleted" not in post:
            status, content = await self.venue.fetch(client, post["url"], seconds=0)
            self.venue.expect(f"a file outlasts {what}", digest(json.dumps(content)) == post["file"] or "deleted" in post, True, client.name, post["id"], status)
