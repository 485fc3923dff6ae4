"""Stories of the `terms` part about what is done on two sides of a split, and what must come back."""
import asyncio
import json

from clients import EXT, Client, Guest
from life_stage import Stage
from rig import sh
from terms_venue import Terms

APART_S = 3  # Nodes agree on the time to about a second.


async def settings_across_a_split(venue: Terms, stage: Stage) -> None:
    ana, olga = venue.guests[0], venue.organiser
    await stage.open(ana)
    await stage.join(olga)
    events = [(await stage.say(ana))[1] for _ in range(2)]
    await stage.do(ana, "PUT", stage.path("state/m.room.topic"), {"topic": "first"})
    await stage.comes("a setting arrives", stage.state("m.room.topic", "topic"), "first", olga)
    async with venue.apart(olga):
        for client, topic, event in zip([olga, ana], ["other", "first"], events):
            await stage.do(client, "PUT", stage.path("state/m.room.topic"), {"topic": topic})
            await stage.put_setting(client, "pin." + event[1:], "pinned")
            await asyncio.sleep(APART_S)
    for event in events:
        await stage.comes("pins from both sides survive", stage.state("chat.harbor.setting/pin." + event[1:], "value"), "pinned", ana, olga, *venue.servers)
    await stage.comes("a repeated setting overrides", stage.state("m.room.topic", "topic"), "first", ana, olga, *venue.servers)


async def server_restores(venue: Terms, stage: Stage) -> None:
    """Only a gateway has the talk, and its power is cut before it hears of the mute."""
    ana, bob, gateway = venue.guests[0], venue.guests[-1], venue.gateways[-1]
    await stage.open(ana)
    await stage.join(bob)
    await stage.comes("a join arrives", stage.standing_of(bob), "join", ana)
    async with venue.apart(gateway):
        said = [await stage.say(bob) for _ in range(200)]
        await stage.say(bob, verb="redact", target=said.pop(7)[1])
        await gateway.crash()
        await gateway.start()
        await asyncio.sleep(APART_S)
        await stage.put_level(ana, bob, -1)
        await asyncio.sleep(APART_S)
        await stage.say(bob)
    await stage.comes("a server restores what it had in time", stage.talk, [words for words, _ in said], *venue.servers)


async def moderator_restores(venue: Terms, stage: Stage) -> None:
    async def offered(reader: Client) -> object:
        return sorted(each["event_id"] for each in (await reader.call("GET", stage.path("restorable", EXT)))[1].get("chunk", []))
    ana, bob, cy = venue.guests[0], venue.phones[1], venue.phones[2]
    await stage.open(ana)
    await stage.join(bob, cy)
    await stage.comes("a join arrives", stage.standing_of(bob), "join", ana, cy)
    async with venue.apart(bob, cy):
        said = [await stage.say(bob) for _ in range(40)]
        events = [event for _, event in said]
        await stage.say(bob, verb="redact", target=said.pop(7)[1])  # It counts by itself, and so is not offered.
        await asyncio.sleep(APART_S)
        await stage.moderate(ana, "ban", bob)
        await asyncio.sleep(APART_S)
        await stage.say(bob)
    await stage.comes("a moderator is offered what was said in time", offered, sorted(events), ana)
    await stage.do(ana, "POST", stage.path("restore", EXT), {"event_ids": events})
    await stage.comes("a moderator restores talk with its deletions", stage.talk, [words for words, _ in said], cy, *venue.servers)
    await stage.comes("restoring changes no state", stage.standing_of(bob), "ban", cy, *venue.servers)


async def revocations(venue: Terms, stage: Stage) -> None:
    gateway = venue.gateways[-1]
    people = {reason: await venue.newcomer(gateway) for reason in ("lost", "stolen", "ended")}
    badges = {reason: person.user[1:].removesuffix(":harbor") for reason, person in people.items()}
    await stage.open(venue.phones[1])
    await stage.join(*people.values())
    early = [(await stage.say(person))[0] for person in people.values()]
    await stage.comes("talk arrives", stage.talk, early, venue.home)
    async with venue.apart(gateway):
        late = [(await stage.say(person))[0] for person in people.values()]
        await gateway.kill(gently=True)
        for unfit in gateway, venue.phones[1]:
            status, words = await venue.attempt("venue", "revoke", venue.rig.venue, badges["lost"], "--history", unfit.data)
            venue.expect("an unfit history revokes nobody", status, 1, unfit.name, words)
        for reason, badge in badges.items():
            await venue.command("revocations go through", "venue", "revoke", venue.rig.venue, badge, "--history", venue.home.data, "--reason", reason, "--force")
        await gateway.start()
    await stage.comes("only a lost badge's late talk comes back", stage.talk, early + late[:1], venue.phones[1], *venue.servers)


async def replacement(venue: Terms, stage: Stage) -> None:
    ana, old = venue.guests[0], await venue.newcomer(venue.home)
    await stage.open(ana)
    await stage.join(old)
    await stage.moderate(ana, "ban", old)
    history = "--history", venue.home.data, "--force"
    await venue.command("revocations go through", "venue", "revoke", venue.rig.venue, old.user[1:].removesuffix(":harbor"), *history)
    _, words = await venue.attempt("venue", "badge", venue.rig.venue, old.name, *history)
    [badge] = [word for word in words.split() if word.endswith(".badge")]
    await stage.comes("a replacement inherits a ban", stage.standing_of(Guest(venue.rig, old.name, badge, venue.home)), "ban", *venue.servers)


async def stolen_organiser(venue: Terms, stage: Stage) -> None:
    ana, bob, thief = venue.phones[1], venue.phones[2], await venue.newcomer(venue.gateways[0], "organiser")
    await stage.open(ana)
    await stage.join(bob, thief)
    data = {"data": stage.word()}
    address, event = await stage.share(bob, data)
    await stage.comes("talk arrives", stage.talk, ["notes"], thief, ana)
    await stage.say(thief, verb="redact", target=event)
    await stage.moderate(thief, "ban", bob)
    await stage.comes("a ban binds", stage.standing_of(bob), "ban", ana, *venue.servers)
    await stage.comes("a moderator's deletion hides", stage.talk, [], ana, *venue.servers)
    await venue.command("revocations go through", "venue", "revoke", venue.rig.venue, thief.user[1:].removesuffix(":harbor"), "--keep-nothing", "--uphold", "none")
    for probe, wanted in (stage.standing_of(bob), "join"), (stage.talk, ["notes"]), (stage.file(address), json.dumps(data)):
        await stage.comes("a thief's acts are undone", probe, wanted, ana, bob, *venue.servers)


async def erased_again(venue: Terms, stage: Stage) -> None:
    async def is_on_disk(reader: Client) -> object:
        return bool(reader.host.files_with(words.encode()))
    gateway, backup = venue.gateways[0], venue.rig.work / "before-the-deletion.zip"
    await stage.open(ana := venue.guests[0])
    words, event = await stage.say(ana)
    await stage.comes("talk arrives", stage.talk, [words], gateway)
    await venue.command("a backup is made", "backup", gateway.data, backup)
    await stage.say(ana, verb="redact", target=event)
    await gateway.kill()
    venue.destroy(gateway, "what came after a backup")
    await venue.command("a backup is restored", "restore", backup, gateway.data)
    await stage.comes("a restored backup is erased again", is_on_disk, True, gateway)
    gateway.flags = [flag for flag in gateway.flags if not flag.startswith("--erase-after")] + ["--erase-after=5"]
    await gateway.start()
    await stage.comes("a restored backup is erased again", is_on_disk, False, gateway)


async def unsent_at_the_end(venue: Terms, stage: Stage) -> None:
    async def unsent(reader: Client) -> object:
        return (await reader.call("GET", EXT + "/status"))[1].get("chat.harbor.unsent")
    await stage.open(ana := venue.phones[1])
    await stage.comes("talk arrives", stage.mark_of((await stage.say(ana))[1]), "reached_home", ana)
    async with venue.apart(ana):
        words, _ = await stage.say(ana)
        await ana.crash()
        ana.flags += ["--import", venue.rig.venue / "venue.events"]
        await ana.start()
        await asyncio.to_thread(sh, [venue.rig.harbor, "venue", "end", venue.rig.venue], "y\nend the event\n")
        await stage.comes("the end shows what was never sent", unsent, [words], ana)


STORIES = [settings_across_a_split, server_restores, moderator_restores, revocations, replacement, stolen_organiser, erased_again, unsent_at_the_end]
