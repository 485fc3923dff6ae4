"""Stories of the `hall` part about questions, polls and the screen."""
import asyncio
import hashlib

from clients import EXT, Client
from life_stage import Probe, Stage
from scenes_venue import Scenes

ONE, TWO = "1\ufe0f\u20e3", "2\ufe0f\u20e3"
APART_S = 1.5


async def post(stage: Stage, client: Client, body: str) -> str:
    return (await stage.do(client, "PUT", stage.path("send/m.room.message/" + stage.word()), {"msgtype": "m.text", "body": body}))["event_id"]


async def react(stage: Stage, client: Client, target: str, key: str) -> None:
    async def has_it(reader: Client) -> object:
        return (await reader.call("GET", stage.path("event/" + target)))[0]
    await stage.comes("talk arrives", has_it, 200, client)
    content = {"m.relates_to": {"rel_type": "m.annotation", "event_id": target, "key": key}}
    await stage.do(client, "PUT", stage.path("send/m.reaction/" + stage.word()), content)


async def has_level(stage: Stage, subject: Client, reader: Client) -> bool:
    return bool(await stage.state("m.room.power_levels", "users", subject.user)(reader))


def listed(stage: Stage, kind: str, event: str, *fields: str) -> Probe:
    async def probe(reader: Client) -> object:
        items = (await reader.call("GET", stage.path("stage", EXT)))[1].get(kind, [])
        return next(([each.get(field) for field in fields] for each in items if each["event_id"] == event), None)
    return probe


async def make_screen(stage: Stage, moderator: Client) -> Probe:
    """Gives a probe of the questions on it, at the reader's host."""
    async def probe(reader: Client) -> object:
        status, answer = await reader.host.http(None, "POST", EXT + "/screen", {"link": link, "seen": []})
        return sorted(each["text"] for each in answer["questions"]) if status == 200 else status
    link = stage.room[1:41] + "." + stage.venue.dice.randbytes(8).hex("-", 2)
    await stage.put_setting(moderator, "screen." + hashlib.sha256(link.encode()).hexdigest()[:32], "room")
    return probe


async def a_poll_across_a_split(venue: Scenes, stage: Stage) -> None:
    far, (chair, near_guest, far_guest), (_, ana, ben, cy, di) = venue.gateways[1], (venue.guests[0], *venue.guests[-2:]), venue.phones[:5]
    await stage.open(chair)
    for client in near_guest, far_guest, ana, ben, cy, di:
        await client.join(stage.room)
    poll = await post(stage, chair, f"📊 Which?\n{ONE} This\n{TWO} That")
    for voter, choice in (near_guest, ONE), (ana, ONE), (far_guest, ONE), (ben, TWO), (ben, ONE), (cy, TWO):
        await react(stage, voter, poll, choice)
    result = listed(stage, "polls", poll, "counts", "closed", "drift")
    await stage.comes("a poll has one result", result, [[4, 1], False, "none"], chair, ana, di)
    async with venue.apart(far), venue.apart(ana), venue.apart(di):
        await react(stage, far_guest, poll, TWO)
        await react(stage, di, poll, TWO)
        await asyncio.sleep(APART_S)
        await react(stage, chair, poll, "🔒 4,1")
        await asyncio.sleep(APART_S)
        await react(stage, ana, poll, TWO)
        for node in far, di:
            await node.crash()
            await node.start()
    await stage.comes("a vote counts just if it came before the close", result, [[3, 3], True, "late"], chair, near_guest, far_guest, ana, ben, cy, di)
    for node in far, ben:
        await venue.empty_store(node)
    await stage.comes("a poll has one result", result, [[3, 3], True, "late"], far_guest, ben)


async def a_former_chair(venue: Scenes, stage: Stage) -> None:
    far, owner, chair, asker, reader = venue.gateways[1], venue.guests[0], venue.guests[-1], venue.phones[2], venue.phones[1]
    await stage.open(owner)
    for client in chair, asker, reader:
        await client.join(stage.room)
    await stage.comes("a join arrives", stage.standing_of(chair), "join", owner)
    await stage.put_level(owner, chair, 50)
    screen = await make_screen(stage, owner)
    await stage.comes("a promotion arrives", lambda each: has_level(stage, chair, each), True, chair)
    kept, aside, late, never = [await post(stage, asker, "❓ " + words) for words in ("kept", "aside", "late", "never")]
    poll = await post(stage, owner, f"📊 Which?\n{ONE} This\n{TWO} That")
    await react(stage, asker, poll, ONE)
    await react(stage, owner, aside, "🆗")
    await react(stage, asker, never, "🆗")
    await stage.comes("a poll has one result", listed(stage, "polls", poll, "counts"), [[1, 0]], chair)
    await asyncio.sleep(APART_S)
    for target, key in (kept, "🆗"), (aside, "🚫"), (poll, "🔒"):
        await react(stage, chair, target, key)
    result = listed(stage, "polls", poll, "counts", "closed")
    await stage.comes("a poll has one result", result, [[1, 0], True], owner)
    await stage.comes("a screen shows just what is approved", screen, ["kept"], *venue.servers)
    async with venue.apart(far):
        await stage.put_level(owner, chair, 0)
        await asyncio.sleep(APART_S)
        await react(stage, chair, late, "🆗")
    await stage.comes("a demotion binds", lambda each: has_level(stage, chair, each), False, chair, reader)
    await react(stage, chair, never, "🆗")
    await react(stage, reader, poll, TWO)
    last, _ = await stage.say(chair)
    await stage.comes("talk arrives", stage.among(last), [last], owner, reader)
    for is_emptied in False, True:
        for node in (far, reader) * is_emptied:
            await venue.empty_store(node)
        await stage.comes("a former chair's acts stand", screen, ["kept"], *venue.servers)
        await stage.comes("a former chair's acts stand", result, [[1, 0], True], owner, chair, asker, reader)
        await stage.comes("a former chair's acts stand", listed(stage, "questions", kept, "status"), ["approved"], owner, chair, asker, reader)
    await stage.moderate(owner, "ban", chair)
    await stage.comes("a ban ends a chair's marks", screen, ["aside"], *venue.servers)


async def edits_and_deletions(venue: Scenes, stage: Stage) -> None:
    chair, asker = venue.guests[0], venue.guests[-1]
    await stage.open(chair)
    await asker.join(stage.room)
    screen = await make_screen(stage, chair)
    first, second, edited = [await post(stage, asker, "❓ " + words) for words in ("first", "second", "harmless")]
    await stage.comes("talk arrives", listed(stage, "questions", edited, "text"), ["harmless"], chair)
    async with venue.apart(asker.host):
        content = {"msgtype": "m.text", "body": "❓ rude"}
        await stage.do(asker, "PUT", stage.path("send/m.room.message/" + stage.word()),
                       content | {"m.new_content": content, "m.relates_to": {"rel_type": "m.replace", "event_id": edited}})
        version = (await listed(stage, "questions", edited, "version")(chair))[0]
        for target, key in (edited, "🆗 " + version), (first, "🎤"), (second, "🎤"):
            await react(stage, chair, target, key)
    await stage.comes("talk arrives", listed(stage, "questions", edited, "text"), ["rude"], chair)
    await stage.comes("a screen shows just what is approved", screen, ["harmless", "second"], *venue.servers)
    await stage.do(asker, "PUT", stage.path(f"redact/{second}/{stage.word()}"), {})
    await stage.comes("what was up does not come back", screen, ["harmless"], *venue.servers)


STORIES = [a_poll_across_a_split, a_former_chair, edits_and_deletions]
