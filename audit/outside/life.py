"""Whether what people do to rooms and to each other takes effect under faults, and outlasts old and lost disks."""
import argparse
import asyncio
from pathlib import Path

import keep
from clients import EXT, V3, Client, Guest
from conference import HALLS
from keep_faults import OF_DISKS
from keep_venue import Room
from life_episodes import EPISODES, Episode
from life_stage import OFFERED_S, Abandoned, Stage

OUTCASTS, RETURN_S = 12, 180


class Life(keep.Keep):
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        options.without += [*OF_DISKS, "restore_dump"]  # They could take an act's only copy.
        super().__init__(options, out)
        self.away = options.servers == "away"
        self.announcements = self.rig.room("Announcements", "--kind", "announcements")
        self.outcasts = [Guest(self.rig, name, badge, self.homes[0].host)
                         for name, badge in self.rig.badges("attendee", [f"outcast{i}" for i in range(OUTCASTS)])]
        [(name, badge)] = self.rig.badges("organiser", ["steward"])
        self.steward = Guest(self.rig, name, badge, self.homes[0].host)  # A phone may refuse an act on the whole venue.
        self.renamed: set[Client] = set()
        self.stages: list[Stage] = []

    async def run(self) -> None:
        await self.build()
        await self.back_up_servers()
        await self.place_servers()
        self.spawn(self.hum())
        self.start_faults()
        episodes: list[Episode] = [*EPISODES, self.announcement, self.new_name, self.report] + [self.expulsion, self.founders_expulsion] * (not self.away)
        for i in range(len(episodes)):
            self.spawn(self.play(episodes[i:] + episodes[:i]))
        await asyncio.sleep(self.options.seconds)
        self.over = True
        await self.finish_tasks()
        await self.review("what was done stays done", self.stages)
        for phone in self.phones if self.options.servers != "bridged" else ():
            held = (await self.persist(phone, "GET", EXT + "/status"))[1]["events_held"]
            self.expect("a phone holds little of the venue", held < self.options.noise, True, held, phone.name)
        if self.away:
            await self.bring_servers_back()
        elif "roll_back_servers" not in self.options.without:
            await self.inflict("roll_back_servers")
            self.stages = [stage for stage in self.stages if all(each in self.phones for each in stage.cast)]
            await self.review("phones refill servers that were rolled back", self.stages)
        await asyncio.sleep(OFFERED_S)
        await self.inflict("wipe_phones")
        await self.review("a wiped phone gets its rooms back", self.stages)

    async def hum(self) -> None:
        while not self.over:
            await asyncio.sleep(0.4)
            self.spawn(self.make_noise(self.dice.choice(self.servers), 1))

    async def play(self, episodes: list[Episode]) -> None:
        while not self.over:
            episodes.append(episode := episodes.pop(0))
            pool: list[Client] = [*self.walkers[1:]] if self.away else [*self.phones[1:]] if self.dice.random() < 0.7 else self.people[1:]
            self.stages.append(stage := Stage(self, episode.__name__, self.dice.sample(pool, 3)))
            try:
                await episode(stage, *stage.cast)
            except Abandoned as cause:
                print(f"abandoned at {self.rig.now():.0f} s", stage.context, cause, flush=True)
            await asyncio.sleep(self.dice.uniform(5, 20))

    async def review(self, check: str, stages: list[Stage]) -> None:
        async def in_turn(stage: Stage) -> None:
            for fact in stage.lasting:
                await fact.verify(self, check, max(1, end - self.rig.now()))
        end = self.rig.now() + RETURN_S
        await asyncio.gather(*map(in_turn, stages))

    # Where the servers are

    def wire_up(self) -> None:
        super().wire_up()
        if self.options.servers == "bridged":
            for phone in self.walkers[-2:]:
                phone.plug("net", "internet")
                phone.flags += ["--home", ",".join(f"{home.address('net')}:8428" for home in self.homes + self.pair[1:])]

    async def place_servers(self) -> None:
        for gateway in self.gateways if self.options.servers != "online" else ():
            await gateway.move(port := "lan" if self.away else "net", None)
            del gateway.ports[port]  # So that no fault mends it.
        if self.options.servers == "bridged":
            self.walkers = self.walkers[:-2]  # Each hall keeps its bridge.
        if self.away:
            self.halls = HALLS[:1]
            for phone in self.walkers:
                await phone.move("lan", HALLS[0])

    async def bring_servers_back(self) -> None:
        for gateway, hall in zip(self.gateways, HALLS, strict=True):
            await gateway.move("lan", hall)
        await asyncio.sleep(OFFERED_S)

    # Old and lost disks

    async def back_up_servers(self) -> None:
        await asyncio.gather(*(self.command("a backup is made", "backup", node.data, self.rig.work / f"{node.name}.zip")
                               for node in self.servers if node in self.on_sqlite))
        if self.postgres:
            await self.postgres.dump("morning")

    async def roll_back_servers(self) -> None:
        """All at once, so only phones hold what was done since."""
        servers = self.servers + self.pair[1:]
        await asyncio.gather(*(node.kill() for node in servers))
        for node in (node for node in servers if node in self.on_sqlite):
            self.destroy(node, "what came after a backup")
            await self.command("a backup is restored", "restore", self.rig.work / f"{node.name}.zip", node.data)
        if self.postgres:
            self.note_loss(self.pair[0], "what came after a dump")
            await self.postgres.restore("morning")
            self.name_database(self.postgres.url)
        await self.rig.start_all(servers)

    async def wipe_phones(self) -> None:
        await asyncio.gather(*(node.kill() for node in self.phones))
        for node in self.phones:
            self.destroy(node, "store")
        await self.rig.start_all(self.phones)

    # Episodes that reach beyond one room

    async def announcement(self, stage: Stage, ana: Client, *others: Client) -> None:
        stage.room = self.announcements
        await stage.join(self.organiser)
        words, event = await stage.say(self.organiser)
        await stage.stays("everyone follows the announcements", stage.among(words), [words], ana, *others, *stage.servers)
        await stage.stays("everyone follows the announcements", stage.membership, "join", ana, *others)
        await stage.is_silenced("only organisers announce", ana)
        await stage.put_setting(self.organiser, "pin." + event[1:], "urgent")
        await stage.comes("an urgent announcement begins and ends", stage.is_urgent(event), True, ana, *others)
        await stage.put_setting(self.organiser, "pin." + event[1:], "")
        await stage.stays("an urgent announcement begins and ends", stage.is_urgent(event), False, ana, *others)

    async def new_name(self, stage: Stage, ana: Client, bob: Client, cy: Client) -> None:
        if bob in self.renamed:
            return
        self.renamed.add(bob)
        await stage.open(ana)
        await stage.join(bob, cy)
        await stage.do(bob, "PUT", f"{V3}/profile/{bob.user}/displayname", {"displayname": (name := "Name " + stage.word())})
        await stage.stays("a new name arrives", stage.state("m.room.member/" + bob.user, "displayname"), name, ana, bob, cy, *stage.servers)

    async def report(self, stage: Stage, ana: Client, bob: Client, _: Client) -> None:
        async def has_both(reader: Client) -> object:
            talk = "\n".join(await stage.talk(reader))
            return [reason in talk, "harbor:evidence/" in talk]
        await stage.open(ana, bob)
        words, event = await stage.say(ana)
        await stage.accept(bob)
        await stage.comes("private talk arrives", stage.talk, [words], bob)
        reason = stage.word()
        answer = await stage.do(bob, "POST", stage.path("report/" + event), {"reason": reason})
        await stage.say(ana, verb="redact", target=event)
        stage.room = answer["chat.harbor.room_id"]
        await stage.accept(self.organiser)
        await stage.stays("a report arrives with its evidence", has_both, [True, True], self.organiser, bob)
        self.expect("who is reported reads no report", [e for e in await self.read(ana, Room(stage.room)) if "body" in e["content"]], [], ana.name)

    async def expulsion(self, stage: Stage, ana: Client, bob: Client, _: Client) -> None:
        if not self.outcasts:
            return
        outcast, verb = self.outcasts.pop(), self.dice.choice(["ban", "erase"])
        stage.context += f" ({verb})"
        await stage.open(ana)
        await stage.join(bob, outcast)
        words, event = await stage.say(outcast)
        await stage.comes("talk arrives", stage.talk, [words], ana, bob)
        reply, _event = await stage.say(bob, target=event)
        await stage.do(self.steward, "POST", f"{EXT}/{verb}", {"user_id": outcast.user})
        await stage.stays("an expulsion takes only its subject's talk", stage.talk, [reply], ana, bob, *stage.servers)

    async def founders_expulsion(self, stage: Stage, ana: Client, bob: Client, _: Client) -> None:
        """The others' invitations and first key are the outcast's."""
        if not self.outcasts:
            return
        outcast, verb = self.outcasts.pop(), self.dice.choice(["ban", "erase"])
        stage.context += f" ({verb})"
        await stage.open(outcast, ana, bob)
        for client in ana, bob:
            await stage.accept(client)
            await stage.comes("a join arrives", stage.standing_of(client), "join", outcast)
        words, _event = await stage.say(outcast)
        await stage.comes("private talk arrives", stage.talk, [words], ana)
        earlier, _event = await stage.say(ana)
        await stage.do(self.steward, "POST", f"{EXT}/{verb}", {"user_id": outcast.user})
        await stage.comes("an expulsion takes only its subject's talk", stage.talk, [earlier], ana, bob)
        later, _event = await stage.say(bob)
        await stage.stays("a private room outlasts its founder", stage.talk, [earlier, later], ana, bob)


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Life(options, out))
