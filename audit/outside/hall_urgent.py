"""Stories of the `hall` part about urgent announcements and their count."""
import asyncio

from clients import EXT, Client
from life_stage import Fact, Probe, Stage
from scenes_venue import Scenes

RETRY_S = 150  # A phone tells a server again after two minutes at most.


async def announce(venue: Scenes, stage: Stage) -> tuple[str, str]:
    """Gives the message and its pin."""
    stage.room = venue.announcements
    await venue.organiser.join(stage.room)
    _, event = await stage.say(venue.organiser)
    return event, await write(stage, venue.organiser, event, "urgent")


async def write(stage: Stage, organiser: Client, event: str, value: str) -> str:
    return (await stage.do(organiser, "PUT", stage.path("state/chat.harbor.setting/pin." + event[1:]), {"value": value}))["event_id"]


async def show(stage: Stage, event: str, pin: str, *readers: Client) -> None:
    await asyncio.gather(*(reader.join(stage.room) for reader in readers))
    await stage.comes("an urgent announcement begins and ends", stage.is_urgent(event), True, *readers)
    for reader in readers * 2:
        await stage.do(reader, "POST", f"{EXT}/urgent/{pin}/shown", {})


def reach(venue: Scenes, pin: str, field: str, summed: bool = False) -> Probe:
    """It leaves out the gateways that earlier stories have dismissed, which are rightly named as silent."""
    async def probe(reader: Client) -> object:
        servers = (await reader.call("GET", f"{EXT}/urgent/{pin}/reach"))[1].get("servers", [])
        values = {each["name"]: each[field] for each in servers if each["name"] not in dismissed or each["state"] != "silent"}
        return sum(values.values()) if summed else values
    dismissed = {node.name for node in venue.rig.nodes if node not in venue.servers}
    return probe


async def counts(venue: Scenes, stage: Stage) -> None:
    """An asker keeps the highest count that it has heard, so after the power cuts one asks that has not asked before."""
    near, far = venue.gateways
    olga, oscar = await venue.newcomer(venue.home, "organiser"), await venue.newcomer(near, "organiser")
    pages = [await venue.newcomer(host) for host in (venue.home, near, near, near)]
    late = [await venue.newcomer(far) for _ in range(2)]
    phones = venue.phones[1:]
    await stage.comes("all settle", lambda reader: venue.is_level(reader.host), True, *venue.servers)
    async with venue.apart(far):
        event, pin = await announce(venue, stage)
        await show(stage, event, pin, *pages, venue.phones[2], *venue.phones[-2:])
        others = {home.name: "holds" for home in venue.homes} | {near.name: "holds"}
        await stage.comes("a server that is cut off is silent", reach(venue, pin, "state"), others | {far.name: "silent"}, olga)
        venue.expect("an unknown pin is not counted", (await venue.persist(late[0], "POST", f"{EXT}/urgent/{pin}/shown", {}))[0], 404)
    await show(stage, event, pin, *late, *phones)
    venue.expect("only organisers read the count", (await pages[1].call("GET", f"{EXT}/urgent/{pin}/reach"))[0], 403)
    wanted = {home.name: 0 for home in venue.homes} | {venue.home.name: 1, near.name: 3, far.name: 2}
    await stage.comes("each page is counted once", reach(venue, pin, "pages"), wanted, olga, venue.organiser)
    await stage.comes("each phone is counted once", reach(venue, pin, "phones", summed=True), len(phones), olga, venue.organiser)
    for node in venue.servers + phones[:2]:
        await node.crash()
        await node.start()
    await stage.comes("a count outlasts a power cut", reach(venue, pin, "pages"), wanted, oscar)
    await stage.comes("a count outlasts a power cut", reach(venue, pin, "phones", summed=True), len(phones), oscar)
    await write(stage, venue.organiser, event, "")


async def a_phone_that_restarts(venue: Scenes, stage: Stage) -> None:
    """It shows the announcement while it reaches no server."""
    phone = venue.phones[1]
    event, pin = await announce(venue, stage)
    await stage.comes("an urgent announcement begins and ends", stage.is_urgent(event), True, phone)
    async with venue.apart(phone):
        await show(stage, event, pin, phone)
        await phone.crash()
        await phone.start()
    await Fact("a phone is counted after its restart", venue.organiser, reach(venue, pin, "phones", summed=True), 1, stage.context).verify(venue, seconds=RETRY_S)
    await write(stage, venue.organiser, event, "")


async def an_end_and_a_correction(venue: Scenes, stage: Stage) -> None:
    """They are made on two sides of a split, in both orders. The last write wins, also at an emptied store."""
    async def wordings(reader: Client) -> object:
        status, answer = await reader.call("GET", stage.path("urgent", EXT))
        return [each["event_id"] for each in answer["chunk"] if each["wordings"][0] == event] if status == 200 else status
    far = venue.gateways[1]
    olga = await venue.newcomer(far, "organiser")
    await olga.join(venue.announcements)
    for ends_last in True, False:
        event, _ = await announce(venue, stage)
        await stage.comes("an urgent announcement begins and ends", stage.is_urgent(event), True, olga)
        async with venue.apart(far):
            words, correction = await stage.say(olga)
            writes = [(olga, "urgent " + correction), (venue.organiser, "")]
            for organiser, value in writes if ends_last else writes[::-1]:
                await write(stage, organiser, event, value)
                await asyncio.sleep(2)
        wanted = [] if ends_last else [correction]
        await stage.comes("the last write to an announcement wins", wordings, wanted, olga, *venue.phones)
        await venue.empty_store(venue.phones[1])
        await stage.comes("everyone follows the announcements", stage.among(words), [words], venue.phones[1])
        await stage.comes("the last write to an announcement wins", wordings, wanted, venue.phones[1])


STORIES = [counts, a_phone_that_restarts, an_end_and_a_correction]
