"""The episodes of the `life` part. Each step waits until the next actor has seen the last, so there is one right outcome."""
import json
from collections.abc import Awaitable, Callable

from clients import EXT, Client
from life_stage import Stage

Episode = Callable[[Stage, Client, Client, Client], Awaitable[None]]


async def private_group(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana, bob)
    first, _ = await stage.say(ana)
    await stage.accept(bob)
    await stage.moderate(ana, "invite", cy)
    second, _ = await stage.say(ana)
    await stage.accept(cy)
    await stage.comes("a new member reads from the invitation on", stage.talk, [first, second], bob)
    await stage.comes("a join arrives", stage.standing_of(bob), "join", ana)
    await stage.moderate(ana, "kick", bob)
    third, _ = await stage.say(ana)
    await stage.stays("a new member reads from the invitation on", stage.talk, [second, third], cy)
    await stage.stays("a kick reaches its subject", stage.membership, "leave", bob)
    await stage.stays("who was removed reads the room as it was", stage.talk, [first, second], bob)
    await stage.is_refused("a sealed room cannot be opened", ana, stage.path("state/m.room.join_rules"), {"join_rule": "public"})


async def private_return(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana, bob, cy)
    await stage.accept(bob)
    first, _ = await stage.say(bob)
    await stage.do(bob, "POST", stage.path("leave"), {})
    await stage.comes("a departure arrives", stage.standing_of(bob), "leave", ana)
    await stage.comes("private talk arrives", stage.talk, [first], ana)
    between, _ = await stage.say(ana)
    await stage.moderate(ana, "invite", bob)
    last, _ = await stage.say(ana)
    await stage.accept(bob)
    await stage.stays("who comes back reads nothing of the absence", stage.among(between, last), [last], bob)
    await stage.stays("private talk arrives", stage.talk, [first, between, last], ana)
    await stage.stays("invitations arrive", stage.membership, "invite", cy)


async def private_features(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana, bob, cy)
    await stage.accept(bob)
    await stage.comes("invitations arrive", stage.membership, "invite", cy)
    await stage.do(cy, "POST", stage.path("leave"), {})
    old, event = await stage.say(ana)
    new, _ = await stage.say(ana, verb="edit", target=event)
    await stage.stays("private talk is edited and found", stage.found(new), [event], ana, bob)
    await stage.stays("private talk is edited and found", stage.found(old), [], ana, bob)
    data = {"data": stage.word()}
    address, _ = await stage.share(bob, data)
    await stage.comes("private talk arrives", stage.among("notes"), ["notes"], ana)
    await stage.stays("a private file arrives", stage.file(address), json.dumps(data), ana, bob)
    await stage.stays("a departure arrives", stage.standing_of(cy), "leave", ana, bob)


async def private_farewell(stage: Stage, ana: Client, bob: Client, _: Client) -> None:
    await stage.open(ana, bob)
    await stage.accept(bob)
    words, _event = await stage.say(bob)
    await stage.comes("private talk arrives", stage.talk, [words], ana)
    for client in bob, ana:
        await stage.do(client, "POST", stage.path("leave"), {})
    await stage.stays("who has left reads the room as it was", stage.talk, [words], ana, bob)


async def ban_and_pardon(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana)
    await stage.join(bob, cy)
    said = []
    for verb, standing in ("ban", "ban"), ("kick", "leave"):
        said.append((await stage.say(bob))[0])
        await stage.comes("talk arrives", stage.talk, list(said), ana)
        await stage.moderate(ana, verb, bob)
        await stage.comes(f"a {verb} reaches its subject", stage.membership, "leave", bob)
        await stage.comes(f"a {verb} binds", stage.standing_of(bob), standing, cy)
        await stage.is_silenced(f"a {verb} binds", bob)
        if verb == "ban":
            await stage.moderate(ana, "unban", bob)
            await stage.comes("an unban reaches its subject", stage.standing_of(bob), "leave", bob)
        await stage.join(bob)
    said.append((await stage.say(bob))[0])
    await stage.stays("a ban or kick keeps what was seen", stage.talk, said, ana, bob, cy, *stage.servers)


async def ban_for_good(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana)
    await stage.join(bob)
    words, _ = await stage.say(bob)
    await stage.comes("talk arrives", stage.talk, [words], ana)
    await stage.moderate(ana, "ban", bob)
    await stage.join(cy)
    await stage.stays("a ban reaches its subject", stage.membership, "leave", bob)
    await stage.stays("a ban binds", stage.standing_of(bob), "ban", ana, cy, *stage.servers)
    await stage.stays("a ban or kick keeps what was seen", stage.talk, [words], ana, cy, *stage.servers)


async def deputy(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    everyone, level = [ana, bob, cy, *stage.servers], stage.state("m.room.power_levels", "users", bob.user)
    await stage.open(ana)
    await stage.join(bob, cy)
    words, event = await stage.say(cy)
    await stage.do(ana, "PUT", stage.path("state/m.room.topic"), {"topic": "earlier"})
    await stage.put_level(ana, bob, 50)
    await stage.comes("a promotion arrives", level, 50, bob)
    await stage.comes("talk arrives", stage.talk, [words], bob, ana)
    await stage.say(bob, verb="redact", target=event)
    await stage.do(bob, "PUT", stage.path("state/m.room.topic"), {"topic": "later"})
    await stage.comes("the latest topic wins", stage.state("m.room.topic", "topic"), "later", ana)
    await stage.comes("a moderator's deletion hides", stage.talk, [], ana)
    await stage.put_level(ana, bob, 1)
    await stage.stays("a demotion binds", level, 1, *everyone)
    await stage.is_refused("a demotion binds", bob, stage.path("state/m.room.topic"), {"topic": "too late"})
    await stage.stays("a demotion undoes no act that was seen", stage.state("m.room.topic", "topic"), "later", *everyone)
    await stage.stays("a demotion undoes no act that was seen", stage.talk, [], *everyone)


async def slow_and_archived(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana)
    await stage.join(bob, cy)
    await stage.put_setting(ana, "slow_mode", "9999")
    await stage.comes("a setting arrives", stage.state("chat.harbor.setting/slow_mode", "value"), "9999", bob)
    words, _ = await stage.say(bob)
    await stage.is_silenced("slow mode refuses", bob)
    await stage.put_setting(ana, "archived", "true")
    await stage.stays("a setting arrives", stage.state("chat.harbor.setting/archived", "value"), "true", cy, *stage.servers)
    await stage.is_silenced("an archived room refuses", cy)
    await stage.stays("archiving withdraws nothing", stage.talk, [words], ana, bob, cy, *stage.servers)


async def follower(stage: Stage, ana: Client, bob: Client, _: Client) -> None:
    await stage.open(ana)
    earlier, _event = await stage.say(ana)
    await stage.do(bob, "POST", stage.path("follow", EXT), {})
    await stage.comes("a follower reads", stage.talk, [earlier], bob)
    later, _event = await stage.say(ana)
    await stage.comes("a follower reads", stage.talk, [earlier, later], bob)
    await stage.comes("a follower is not seen", stage.standing_of(bob), None, ana)


async def latecomer(stage: Stage, ana: Client, bob: Client, _: Client) -> None:
    async def whole_talk(reader: Client) -> object:
        doubts: list[bool] = []
        events = await reader.read(stage.room, doubts=doubts)
        read = [e["content"]["body"] for e in events or [] if "body" in e["content"]]
        if events is not None and not any(doubts) and reader is reader.host:
            stage.venue.expect("no gap passes for a room's start", len(read), len(said), reader.name, stage.context)
        return read == said
    await stage.open(ana)
    said = [(await stage.say(ana))[0] for _count in range(120)]
    await stage.stays("talk arrives", stage.among(said[0], said[-1]), [said[0], said[-1]], *stage.servers)
    await stage.join(bob)
    await stage.stays("a latecomer gets all the past", whole_talk, True, bob)


async def closing(stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
    await stage.open(ana)
    await stage.join(bob)
    earlier, _ = await stage.say(bob)
    await stage.comes("talk arrives", stage.talk, [earlier], ana)
    await stage.do(ana, "PUT", stage.path("state/m.room.join_rules"), {"join_rule": "invite"})
    later, _ = await stage.say(bob)
    await stage.moderate(ana, "invite", cy)
    await stage.accept(cy)
    await stage.stays("closing a room withdraws no member's talk", stage.talk, [earlier, later], ana, bob, cy)


async def file_goes_home(stage: Stage, ana: Client, *_: Client) -> None:
    if stage.venue.options.servers == "online":
        await stage.open(ana)
        _address, event = await stage.share(ana, {"data": stage.word()})
        await stage.comes("a file's mark reaches home", stage.mark_of(event), "reached_home", ana)


EPISODES: list[Episode] = [
    private_group, private_return, private_features, private_farewell, ban_and_pardon, ban_for_good, deputy, slow_and_archived,
    follower, latecomer, closing, file_goes_home]
