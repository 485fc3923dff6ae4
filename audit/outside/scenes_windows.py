"""Stories of the `scenes` part about phones that have only Bluetooth, and the rooms that they have only in part."""
import asyncio
import contextlib
from typing import Any

from clients import EXT, TALK, V3, Client, NoAnswer, request_for
from life_stage import Stage
from rig import Node, quantile
from scenes_venue import Scenes, ThinAir

NEWEST, FILL_S, NEEDLE = 50, 400, "needle"


async def chatter(venue: Scenes, stage: Stage, writers: list[Client], count: int, said: list[tuple[Client, str]]) -> None:
    """Messages, and replies, edits, reactions and deletions that reach far back."""
    for _ in range(count):
        roll, writer, how = venue.dice.random(), venue.dice.choice(writers), {}
        if said and roll < 0.3:
            author, target = venue.dice.choice(said)
            how = {"target": target, "verb": venue.dice.choice(["message", "edit", "react", "redact"])}
            writer = author if how["verb"] in ("edit", "redact") else writer
            if how["verb"] == "redact":
                said.remove((author, target))
        words = stage.word() + ("" if how.get("verb") == "react" else f" {NEEDLE * (venue.dice.random() < 0.03)} {venue.dice.randbytes(60).hex()}")
        event = (await stage.do(writer, "PUT", *request_for(stage.room, words, **how)))["event_id"]
        if how.get("verb", "message") == "message":
            said.append((writer, event))


def as_read(events: list[Any]) -> list[list[object]]:
    return [[e["event_id"], e["content"], e["unsigned"].get("m.relations", {}).get("m.replace", {}).get("event_id")] for e in events if e["type"] in TALK]


async def search(stage: Stage, reader: Client) -> tuple[list[str], bool]:
    """Gives what it finds in the room, and whether it admits that this is only a part."""
    found, is_partial, query = [], False, ""
    while True:
        answer = await stage.do(reader, "POST", f"{V3}/search{query}", {"search_categories": {"room_events": {"search_term": NEEDLE}}})
        page = answer["search_categories"]["room_events"]
        found += [each["result"]["event_id"] for each in page["results"] if each["result"]["room_id"] == stage.room]
        is_partial |= stage.room in (answer | page).get("chat.harbor.gaps", {})
        if "next_batch" not in page:
            return found, is_partial
        query = "?next_batch=" + page["next_batch"]


async def watch_filling(venue: Scenes, stage: Stage, phone: Node, member: Client, known: int = 0) -> None:
    """Nobody talks meanwhile. The phone's power is cut twice. Until it hears of more, it may show just the `known` events that it had."""
    truth, (findable, _) = as_read(await member.read(stage.room)), await search(stage, member)
    cuts = sorted(venue.rig.now() + venue.dice.uniform(8, 40) for _ in range(2))

    async def is_whole() -> bool:
        if cuts and venue.rig.now() > cuts[0]:
            cuts.pop(0)
            await phone.crash()
            await phone.start()
        gaps, doubts = [], []
        window = as_read(await phone.read(stage.room, gap="stop", gaps=gaps, doubts=doubts) or [])
        if not window or window == truth[:known] or truth[-1] not in window and (any(doubts) or len(window) <= known):
            return False
        wrong = [each for each in truth[-len(window):] if each not in window]
        venue.expect("a window is the end of the history", window == truth[-len(window):], True, len(window), "of", len(truth), gaps, doubts, wrong[:2])
        venue.expect("no gap passes for a room's start", len(window) == len(truth) or bool(gaps) or any(doubts), True, len(window), "of", len(truth))
        found, is_partial = await search(stage, phone)
        venue.expect("a search of a part says so", is_partial or found == findable, True, len(found), "of", len(findable), len(window), gaps, doubts)
        await asyncio.sleep(0.7)
        return not gaps and not any(doubts)
    venue.expect("a gap closes by itself", await venue.until(is_whole, FILL_S), True, stage.context)
    members = [sorted((await stage.do(reader, "GET", stage.path("joined_members")))["joined"]) for reader in (phone, member)]
    venue.expect("the members come when a gap closes", *members)


async def behind_bluetooth(venue: Scenes) -> tuple[Node, Node]:
    air = ThinAir(venue.dice)
    gateway, phone = await venue.level_gateway("west", air), await venue.extra("west", air=air)
    phone.use_own_filesystem(1024)
    return gateway, phone


async def busy_room(venue: Scenes, stage: Stage) -> list[Client]:
    """Gives its writers. One more member says nothing."""
    people = [await venue.newcomer(venue.home) for _ in range(5)]
    await stage.open(people[0])
    await stage.join(*people[1:])
    return people[:-1]


async def latecomer(venue: Scenes, stage: Stage) -> None:
    async def shows_the_newest() -> bool:
        return newest <= {e["event_id"] for e in await phone.read(stage.room, gap="stop", gaps=[]) or []}

    def note_news(client: Client, host: Node, sync: Any) -> None:
        timeline, start = sync.get("rooms", {}).get("join", {}).get(stage.room, {}).get("timeline", {}), client.windows.get(stage.room)
        if start and not timeline.get("limited"):
            old = [e["event_id"] for e in timeline.get("events", []) if e["type"] == "m.room.message" and e["unsigned"]["chat.harbor.order"] < start[1:]]
            venue.expect("what fills a gap is no news", old, [])
    writers, said = await busy_room(venue, stage), []
    await chatter(venue, stage, writers, 1200, said)
    newest = {event for _, event in said[-NEWEST:]}
    _, phone = await behind_bluetooth(venue)
    await phone.start()
    began, phone.on_sync = venue.rig.now(), note_news
    follower = asyncio.create_task(phone.follow())
    await stage.join(phone)
    words, _ = await stage.say(phone)
    venue.expect("a new phone posts within 20 s", venue.rig.now() - began < 20, True, venue.rig.now() - began)
    has_opened = await venue.until(shows_the_newest, FILL_S)
    shown = len(await phone.read(stage.room, gap="cross"))
    venue.expect("a room opens at its newest talk", [has_opened, shown < 600], [True, True], shown, "after", venue.rig.now() - began)
    await stage.comes("talk arrives", stage.among(words), [words], writers[0])
    await watch_filling(venue, stage, phone, writers[0])
    follower.cancel()


async def far_behind(venue: Scenes, stage: Stage) -> None:
    writers, said = await busy_room(venue, stage), []
    gateway, phone = await behind_bluetooth(venue)
    await phone.start()
    await stage.join(phone)
    await stage.comes("a join arrives", stage.standing_of(phone), "join", writers[0])
    await chatter(venue, stage, writers, 100, said)
    await stage.comes("talk arrives", stage.talk, await stage.talk(writers[0]), phone)
    await phone.kill()
    await chatter(venue, stage, writers, 2000, said)
    await stage.comes("talk arrives", stage.talk, await stage.talk(writers[0]), gateway)
    await phone.start()
    await watch_filling(venue, stage, phone, writers[0], known=100)
    venue.expect("a phone that is 2,000 events behind converges", await stage.talk(phone) == await stage.talk(writers[0]), True)


async def bluetooth_hall(venue: Scenes, stage: Stage) -> None:
    air = ThinAir(venue.dice)
    phones = [await venue.extra("west", air=air) for _ in range(6)]
    await venue.rig.start_all(phones)
    await stage.open(phones[0])
    await asyncio.gather(*map(stage.join, phones[1:]))
    followers, sent = [asyncio.create_task(phone.follow()) for phone in phones], {}
    for _ in range(60):
        began, writer = venue.rig.now(), venue.dice.choice(phones)
        sent[(await stage.say(writer))[0]] = began, writer.name
        await asyncio.sleep(venue.dice.expovariate(2))
    await asyncio.sleep(10)
    for follower in followers:
        follower.cancel()
    shown = {(line["node"], name): line["t"] for line in reversed(venue.rig.history) if line["is"] == "shown" for name in line["ids"]}
    waits = [shown.get((phone.name, name), began + 999) - began for name, (began, writer) in sent.items() for phone in phones if phone.name != writer]
    venue.expect("in time over Bluetooth", quantile(waits, 0.9) < 10, True, quantile(waits, 0.9))


async def tapped_file(venue: Scenes, stage: Stage) -> None:
    async def is_whole(reader: Client) -> object:
        with contextlib.suppress(NoAnswer):
            return (await venue.fetch(reader, address))[1] == data
    _, phone = await behind_bluetooth(venue)
    await phone.start()
    await stage.open(ana := venue.guests[0])
    await stage.join(phone)
    address, _ = await stage.share(ana, data := {"data": venue.dice.randbytes(10_000).hex()})
    await stage.comes("talk arrives", stage.talk, ["notes"], phone)
    status, _ = await phone.call("GET", f"/_matrix/client/v1/media/thumbnail/{address.removeprefix('mxc://')}?width=64&height=64")
    venue.expect("only a tap fetches over Bluetooth", status, 504)
    await stage.comes("only a tap fetches over Bluetooth", is_whole, True, phone)


STORIES = [latecomer, far_behind, bluetooth_hall, tapped_file]
