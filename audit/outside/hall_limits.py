"""Stories of the `hall` part about the limits on each attendee."""
import asyncio

from clients import V3, Client, Guest, request_for
from conference import HALLS
from life_stage import Stage
from rig import Node
from scenes_venue import HOUR_S, Scenes

BURST, ROOMS_BURST = 20, 10


async def limited(venue: Scenes, role: str) -> Node:
    node = await venue.extra(HALLS[0], role, online=role == "gateway")
    node.limits_rates = True
    node.set_clock(0)
    await node.start()
    return node


async def flood(venue: Scenes, stage: Stage, clients: list[Client], burst: int = BURST, per_s: float = 1) -> list[str]:
    """The clients share a badge and a host, and have rested. Gives what was confirmed."""
    async def send(client: Client, words: str) -> None:
        status, answer = await venue.persist(client, "PUT", *request_for(stage.room, words))
        if status == 200:
            confirmed.append(words)
        else:
            venue.expect("a refused flood is told when to repeat", (status, answer.get("chat.harbor.limit"), answer.get("retry_after_ms", 0) > 0),
                         (429, "messages", True), client.name, answer)
    confirmed: list[str] = []
    began = venue.rig.now()
    for _ in range(10):
        await asyncio.gather(*(send(client, stage.word()) for client in clients * 6))
    allowed = burst + (venue.rig.now() - began) * per_s
    venue.expect("a flood is held to its limit", burst <= len(confirmed) <= allowed + 1, True, clients[0].name, len(confirmed), "of", burst, "to", allowed)
    return confirmed


async def floods(venue: Scenes, stage: Stage) -> None:
    async def sorted_talk(reader: Client) -> object:
        return sorted(await stage.talk(reader))
    gateway, phone = await limited(venue, "gateway"), await limited(venue, "attendee")
    ana, ben, olga = await venue.newcomer(gateway), await venue.newcomer(gateway), await venue.newcomer(gateway, "organiser")
    twin = Guest(venue.rig, ana.name + "twin", ana.badge, gateway)
    await stage.open(venue.guests[0])
    for client in ana, twin, ben, olga, phone:
        await client.join(stage.room)
    first, event = await stage.say(ben)
    said = await flood(venue, stage, [ana, twin]) + await flood(venue, stage, [phone])
    said.append(first)
    for client in [ben] + [olga] * 3 * BURST:
        said.append(words := stage.word())
        venue.expect("a flood stops nobody else", (await venue.persist(client, "PUT", *request_for(stage.room, words)))[0], 200, client.name)

    while (refusal := await ana.send(stage.room, words := stage.word()))[0] == 200:
        said.append(words)
    await asyncio.sleep(refusal[1]["retry_after_ms"] / 1000)
    venue.expect("a send passes when it was told to repeat", (await ana.send(stage.room, words))[0], 200)
    said.append(words)

    gateway.pause(True)
    gateway.set_clock(HOUR_S)
    await asyncio.sleep(BURST + 10)
    gateway.pause(False)
    for _ in range(2 * BURST):
        await ana.call("PUT", *request_for(stage.room, stage.word(), "react", "$" + "0" * 40))
    said += await flood(venue, stage, [ana, twin]) + await flood(venue, stage, [ben])
    gateway.set_clock(0)
    venue.expect("a deletion has no limit", (await ben.send(stage.room, stage.word(), verb="redact", target=event))[0], 200)
    said.remove(first)
    await gateway.kill()
    await gateway.start()
    await stage.comes("a flood leaves just what was confirmed", sorted_talk, sorted(said), venue.home, phone, ana)


async def rooms_and_invitations(venue: Scenes, stage: Stage) -> None:
    gateway = await limited(venue, "gateway")
    ana = await venue.newcomer(gateway)
    await ana.join(venue.lobby.id)
    made = [await venue.persist(ana, "POST", V3 + "/createRoom", {"preset": "public_chat"}) for _ in range(2 * ROOMS_BURST)]
    venue.expect("new rooms are held to their limit", [status for status, _ in made], [200] * ROOMS_BURST + [429] * ROOMS_BURST)
    rooms = [answer["room_id"] for _, answer in made[:ROOMS_BURST]]
    subjects = [each.user for each in venue.people]
    for way in "invite", "state":
        began, passed = venue.rig.now(), 0
        for room in rooms[:5] if way == "invite" else rooms[5:]:
            for user in subjects:
                request = (("POST", f"{V3}/rooms/{room}/invite", {"user_id": user}) if way == "invite" else
                           ("PUT", f"{V3}/rooms/{room}/state/m.room.member/{user}", {"membership": "invite"}))
                passed += (await ana.call(*request))[0] == 200
        venue.expect("invitations are held to the limit", passed <= BURST + venue.rig.now() - began + 1, True, way, passed)
    ben = await venue.newcomer(gateway)
    await ben.join(venue.lobby.id)
    began, passed = venue.rig.now(), 0
    for _ in range(ROOMS_BURST):
        passed += len(subjects) * ((await ben.post(V3 + "/createRoom", {"invite": subjects}))[0] == 200)
    venue.expect("invitations are held to the limit", BURST <= passed <= BURST + len(subjects) + venue.rig.now() - began, True, "new rooms", passed)


async def a_lower_limit(venue: Scenes, stage: Stage) -> None:
    """It must hold after a kill, and once an emptied store has been filled again."""
    gateway, notices = await limited(venue, "gateway"), Stage(venue, "announcements", [])
    notices.room = venue.announcements
    await stage.open(venue.guests[0])
    await venue.organiser.join(notices.room)
    await notices.put_setting(venue.organiser, "messages-per-minute", "9")
    for fault in "none", "kill", "emptied":
        if fault == "kill":
            await gateway.kill()
            await gateway.start()
        elif fault == "emptied":
            await venue.empty_store(gateway)
        ana, ben = await venue.newcomer(gateway), await venue.newcomer(gateway)
        for client in ana, ben:
            await client.join(stage.room)
        await ana.join(notices.room)
        await notices.comes("a limit reaches each host", notices.state("chat.harbor.setting/messages-per-minute", "value"), "9", ana)
        await notices.is_refused("only an organiser sets a limit", ana, notices.path("state/chat.harbor.setting/messages-per-minute"), {"value": "off"})
        await asyncio.sleep(1.5)
        await stage.say(ben)  # A host reads the limits at a send, and the first may meet the old one.
        await flood(venue, stage, [ana], burst=3, per_s=0.15)


STORIES = [floods, rooms_and_invitations, a_lower_limit]
