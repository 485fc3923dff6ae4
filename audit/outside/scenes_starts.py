"""Stories of the `scenes` part about the first and the last moments of a process."""
import asyncio
import shutil

from clients import Client, NoAnswer
from conference import HALLS
from life_stage import Stage
from scenes_venue import HOUR_S, Scenes

HOLD_S, APART_S = 9.5, 2


async def plain_restarts(venue: Scenes, stage: Stage) -> None:
    phone, gateway = venue.phones[1], venue.gateways[-1]
    await stage.open(phone)
    await stage.join(gateway)
    for node in phone, gateway:
        for is_alone in False, True:
            async with venue.apart(*[node] * is_alone):
                await node.kill()
                await node.start()
                began = venue.rig.now()
                await stage.say(node)
                venue.expect("a restart holds a send for 9.5 s at most", venue.rig.now() - began <= HOLD_S + 0.5, True, node.name, is_alone, venue.rig.now() - began)


async def guest_of_an_old_store(venue: Scenes, stage: Stage) -> None:
    gateway, guest, copy = venue.gateways[-1], venue.guests[-1], venue.rig.work / stage.word()
    await stage.open(guest)
    said = [(await stage.say(guest))[0]]
    for part in "store", ".":
        await gateway.kill(gently=True)
        shutil.copytree(gateway.data / part, copy)
        await gateway.start()
        said += [(await stage.say(guest))[0] for _ in range(400)]
        await stage.comes("talk arrives", stage.talk, list(said), *venue.homes)
        await gateway.kill()
        shutil.rmtree(gateway.data / part)
        shutil.move(copy, gateway.data / part)
        venue.note_loss(gateway, "what came after a backup")
        await gateway.start()
        said.append((await stage.say(guest))[0])
        shown = await stage.talk(guest)
        venue.expect("a guest's write waits for her host's past", shown == said, True, part, len(shown), "of", len(said))


async def wrong_clocks(venue: Scenes, stage: Stage) -> None:
    """Each phone has had somebody to ask. They then talk in turns, out of each other's reach, and one is restarted."""
    phones = [await venue.extra(HALLS[0]) for _ in range(3)]
    for phone, hours in zip(phones, (-30, 0, 30)):
        phone.set_clock(hours * HOUR_S)
    await venue.rig.start_all(phones)
    await stage.open(venue.guests[0])
    await asyncio.gather(*map(stage.join, phones))
    await asyncio.sleep(15)
    said = []
    async with venue.apart(phones[0]), venue.apart(phones[1]), venue.apart(phones[2]):
        for restarted in phones:
            for writer in venue.dice.sample([*phones, venue.guests[0]], 4):
                said.append((await stage.say(writer))[0])
                await asyncio.sleep(APART_S)
            await restarted.kill()
            await restarted.start()
    await stage.comes("the order follows real time", stage.talk, said, venue.home, *phones)


async def rolling_restart(venue: Scenes, stage: Stage) -> None:
    """With `--homes 2` or more."""
    async def talk(guest: Client) -> None:
        while True:
            try:
                status, answer = await guest.send(stage.room, stage.word())
                confirmed.update([answer["event_id"]] if status == 200 else [])
            except NoAnswer:
                pass
            await asyncio.sleep(0.05)

    async def lacks(reader: Client) -> object:
        return len(due - {e["event_id"] for e in await reader.read(stage.room) or []})

    async def readiness(reader: Client) -> object:
        return (await reader.host.http(None, "GET", "/health/ready"))[0]
    if len(venue.homes) < 2:
        return
    guests, confirmed = venue.guests[:len(venue.homes)], set()
    await stage.open(guests[0])
    await stage.join(*guests[1:])
    talkers = [asyncio.create_task(talk(guest)) for guest in guests]
    try:
        for home in venue.homes * 2:
            await asyncio.sleep(3)
            await home.kill(gently=True)
            due, heir = set(confirmed), next(each for each in venue.homes if each is not home)
            await asyncio.sleep(5)
            venue.expect("a stopping home server hands its last events over", await lacks(heir), 0, home.name)
            await home.start()
            await stage.comes("a restarted home server gets ready", readiness, 200, home)
            venue.expect("a rolling restart loses nothing", await lacks(home), 0, home.name)
    finally:
        for talker in talkers:
            talker.cancel()


STORIES = [plain_restarts, wrong_clocks, rolling_restart, guest_of_an_old_store]
