"""Stories of the `scenes` part about what a phone keeps for others, and what it lets go."""
import asyncio
import json

from clients import Client, request_for
from conference import HALLS
from life_stage import Stage
from rig import Node
from scenes_venue import Scenes, status

BODY_BYTES, COUNTED_BYTES, GRANTED_BYTES = 7_900, 8_400, 7_500_000


async def marks(stage: Stage, writer: Node) -> dict[str, bool]:
    """Whether each of its messages has left it."""
    return {e["event_id"]: e["unsigned"]["chat.harbor.delivery"] != "only_on_this_device"
            for e in await writer.read(stage.room, gap="cross") if e["sender"] == writer.user and e["type"] == "m.room.message"}


async def laden_stranger(venue: Scenes, stage: Stage) -> None:
    """Four writers, one at a time, ask one stranger to take more than she has room for. Each is then lost."""
    async def lacks(reader: Client) -> object:
        return len(set(left) - {e["event_id"] for e in await reader.read(stage.room) or []})
    corner, own = venue.corners.pop(), Stage(venue, "a stranger's own room", [])
    writers, stranger = [await venue.extra(HALLS[0]) for _ in range(4)], await venue.extra(HALLS[1])
    stranger.use_own_filesystem(1024)
    await venue.rig.start_all([*writers, stranger])
    await own.open(venue.guests[0])
    await own.join(stranger)
    hers = [(await own.say(venue.guests[0]))[0] for _ in range(30)]
    await own.comes("talk arrives", own.talk, hers, stranger)
    await stranger.move("lan", corner)
    await stage.open(venue.guests[0])
    await asyncio.gather(*map(stage.join, writers))
    for writer in writers:
        await stage.comes("talk arrives", stage.mark_of((await stage.say(writer))[1]), "reached_home", writer)
        await writer.move("lan", None)
    hers = [*hers, (await own.say(stranger))[0]]
    left: list[str] = []
    for writer in writers:
        for _ in range(480):
            await stage.do(writer, "PUT", *request_for(stage.room, f"{stage.word()} {venue.dice.randbytes(BODY_BYTES // 2).hex()}"))
        await writer.move("lan", corner)
        given, since = {}, venue.rig.now()
        while venue.rig.now() < since + 45 and not (given and all(given.values())):
            await asyncio.sleep(3)
            if (latest := await marks(stage, writer)) != given:
                given, since = latest, venue.rig.now()
        left += [event for event in given if given[event]]
        venue.note("receipts", node=writer.name, given=sum(given.values()), held=await status("events_held")(stranger))
        await asyncio.gather(writer.kill(), stranger.crash())
        await stranger.start()
    venue.expect("a phone grants claims up to 7.5 MB", len(left) * COUNTED_BYTES >= GRANTED_BYTES, True, len(left))
    await own.comes("an eviction spares a phone's own rooms", own.talk, hers, stranger)
    await stranger.move("lan", HALLS[1])
    await stage.comes("a laden stranger breaks no pledge", lacks, 0, venue.home)


async def forgetful_stranger(venue: Scenes, stage: Stage) -> None:
    """She carries a message to a server. A day later she has only her own rooms, and one that she has left."""
    async def is_on_disk(reader: Client) -> object:
        return bool(reader.host.files_with(words.encode()))
    ana, own, former = venue.guests[0], Stage(venue, "a stranger's own room", []), Stage(venue, "a stranger's former room", [])
    writer, stranger = await venue.extra(HALLS[0]), await venue.extra(HALLS[1])
    stranger.set_clock(0)
    await venue.rig.start_all([writer, stranger])
    await own.open(ana)
    await own.join(stranger)
    await own.comes("a join arrives", own.standing_of(stranger), "join", ana)
    await former.open(ana, stranger)
    await former.accept(stranger)
    said = {room: [(await room.say(ana))[0] for _ in range(30)] for room in (own, former)}
    for room in said:
        await room.comes("talk arrives", room.talk, said[room], stranger)
    await former.do(stranger, "POST", former.path("leave"), {})
    await stage.open(writer)
    async with venue.apart(writer, stranger):
        words, event = await stage.say(writer)
        await stage.comes("a neighbour gives a receipt", stage.mark_of(event), "left_this_device", writer)
        await stage.comes("a stranger stores what she signs for", is_on_disk, True, stranger)
        await writer.kill()
    await stage.comes("a stranger carries talk out", stage.talk, [words], venue.home)
    await asyncio.sleep(75)  # She asks for the server's receipt after 45 s.
    await venue.let_a_day_pass(stranger)
    async with venue.apart(stranger):
        await stranger.kill(gently=True)
        await stranger.start()
        for room in said:
            await room.comes("an eviction spares a phone's own rooms", room.talk, said[room], stranger)
    venue.expect("a stranger's text is gone within a day", stranger.files_with(words.encode()), [])


async def cached_file(venue: Scenes, stage: Stage) -> None:
    async def blobs(reader: Client) -> object:
        return sum(file.stat().st_size > 100_000 for file in (reader.host.data / "files").rglob("*"))
    sender, reader = phones = [await venue.extra(HALLS[0]) for _ in range(2)]
    for phone in phones:
        phone.set_clock(0)
    await venue.rig.start_all(phones)
    await stage.open(sender)
    await stage.join(reader)
    address, _ = await stage.share(sender, data := {"data": venue.dice.randbytes(60_000).hex()})
    await stage.comes("a reader gets a file", stage.file(address), json.dumps(data), reader)
    await stage.comes("a file that was only read stays for a day", blobs, 1, reader)
    async with venue.apart(sender), venue.apart(reader):
        await asyncio.gather(*map(venue.let_a_day_pass, phones))
        await asyncio.gather(*(phone.kill() for phone in phones))
        await venue.rig.start_all(phones)
        await stage.comes("a sender keeps her file", stage.file(address), json.dumps(data), sender)
        await stage.comes("a file that was only read stays for a day", blobs, 0, reader)


async def quiet_group(venue: Scenes, stage: Stage) -> None:
    """Three phones that never meet the venue. A stranger walks from one member to the other."""
    here, there = venue.corners.pop(), venue.corners.pop()
    ana, bob, stranger = phones = [await venue.extra(here) for _ in range(3)]
    await venue.rig.start_all(phones)
    await stage.open(ana)
    await stage.join(bob)
    await stage.comes("a join arrives", stage.standing_of(bob), "join", ana)
    await bob.move("lan", there)
    await stranger.move("lan", None)
    said = [(await stage.say(ana))[0] for _ in range(300)]
    await stranger.move("lan", here)
    held = await status("events_held")(ana)
    await stage.comes("a quiet group ends with equal stores", status("events_held"), held, stranger)
    await stranger.move("lan", there)
    await stage.comes("a stranger brings talk in", stage.talk, said, bob)
    await stage.comes("a quiet group ends with equal stores", status("events_held"), held, bob)


STORIES = [laden_stranger, forgetful_stranger, cached_file, quiet_group]
