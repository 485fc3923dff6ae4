"""The venue of `faults` on emulated radios, with more faults and closer watching. At the end every door is tried."""
import asyncio, contextlib, json, random, subprocess
import faults, forgeries, judge, rough_judge
from clients import EXT, TALK, V3, NoAnswer, words_of
from conference import digest
from doors import Doors
from radios import Air

WATCH_S, WORD = 12, "AB"


class Rough(faults.Faults):
    often = faults.OFTEN + ["flap", "deafen", "search"]
    once = faults.ONCE + ["kill_hall", "damage", "damage", "wipe_far_away", "use_up_quota", "use_up_quota"]

    def wire_up(self):
        super().wire_up()
        self.air = Air(self.options.wifi, self.options.loss, random.Random(self.options.seed))
        for node in (n for n in self.rig.nodes if "lan" in n.ports):
            node.flags = self.air.flags_for(node) + (node.flags[-2:] if "net" in node.ports else [])
        for client in self.clients:
            client.on_sync = self.told

    def told(self, client, host, sync):
        """All that an ordinary sync says of each event, which `faults` compares only at the end."""
        for room, news in sync.get("rooms", {}).get("join", {}).items():
            if events := news.get("timeline", {}).get("events"):
                self.note("told", node=client.name, room=room, events=[
                    [e["event_id"], e["unsigned"]["chat.harbor.order"], e["sender"], e["type"] in TALK and digest(words_of(e))] for e in events])

    def lose_disk(self, node, old_copy=None, openly=True, how=None):
        tokens = [guest.tokens[node] for guest in self.guests if node in guest.tokens]
        super().lose_disk(node, old_copy, openly, how)
        self.spawn(self.watch(node, tokens if not old_copy and not how else []))

    async def watch(self, node, lost_tokens):
        """Reads a node again and again while it catches up."""
        async def is_up():
            return node.up
        disk, room = node.disk_life, self.rooms[0]
        if not await self.until(is_up, 200):
            return
        with contextlib.suppress(NoAnswer):
            for token in lost_tokens:
                status, _ = await node.http(token, "GET", V3 + "/account/whoami")
                self.note("knock", node=node.name, what="a token of a lost disk", status=status, expected=[401])
            until = self.rig.now() + WATCH_S
            while self.rig.now() < until and node.up and node.disk_life == disk:
                began, pages = self.rig.now(), []
                events = await node.read(room, doubts=pages)
                if events is not None and node.disk_life == disk:
                    self.note("glance", node=node.name, room=room, began=began, catching_up=any(pages), ids=[self.rig.name_of(e) for e in events if e["type"] in TALK])
                await asyncio.sleep(0.4)
            if node in self.gateways and node.up and node.disk_life == disk:
                await self.export(node, room, final=False)

    # More faults

    async def flap(self):
        with self.claim(self.walkers) as [node]:
            for _ in range(3):
                async with self.apart(node):
                    await asyncio.sleep(self.dice.uniform(0.5, 2))
                await asyncio.sleep(self.dice.uniform(0.5, 2))

    async def deafen(self):
        """It is heard, and hears nobody."""
        with self.claim(self.walkers + self.gateways) as [node]:
            self.air.deaf.add(node)
            await asyncio.sleep(self.dice.uniform(4, 8))
            self.air.deaf.remove(node)

    async def kill_hall(self):
        """All who are in one hall, and in no other fault."""
        hall = self.dice.choice(faults.HALLS)
        with self.claim(*[[n] for n in self.rig.nodes if n.ports.get("lan") == hall and n not in self.busy and n.up]) as nodes:
            await asyncio.gather(*map(self.crash, nodes))
            for node in nodes:
                async with self.apart(node):
                    await node.start()
                    await self.view(node, "restart")

    async def wipe_far_away(self):
        """It starts alone, meets the hall for a moment, and starts alone again."""
        with self.claim(self.walkers[2:]) as [node]:
            await node.kill()
            async with self.apart(node):
                self.lose_disk(node)
                await node.start()
                await asyncio.sleep(WATCH_S)
            await asyncio.sleep(self.dice.uniform(0.5, 6))
            await node.kill()
            async with self.apart(node):
                await node.start()
                await self.watch(node, [])

    async def damage(self):
        """Bytes of its store are flipped. It may mend that, or stop and say why. Then it is wiped."""
        with self.claim(self.walkers[2:] + self.gateways) as [node]:
            await node.kill()
            file = self.dice.choice([each for each in sorted((node.data / "store").iterdir()) if each.is_file() and each.stat().st_size > 4096])
            content = bytearray(file.read_bytes())
            for _ in range(self.dice.choice([1, 20])):
                content[self.dice.randrange(len(content))] ^= 0xFF
            file.write_bytes(content)
            node.disk_life += 1
            self.note("disk_lost", node=node.name, how="damage")
            await node.start()
            await self.watch(node, []) if node.up else None
            if node.process.poll() is not None:
                said = (self.rig.out / "logs" / f"{node.name}.log").read_text(errors="replace").strip().split("\n")[-1]
                self.note("complaint", node=node.name, code=node.process.returncode, said=said)
                await node.kill()
                self.lose_disk(node)
                await node.start()

    async def use_up_quota(self):
        """Unlike a full file system, this leaves no room at all."""
        with self.claim([n for n in self.dice.choice([self.walkers, self.gateways]) if n not in self.removed]) as [node]:
            self.note("filling", node=node.name)
            (node.data / "quota").write_text("0")
            began = self.rig.now()
            await self.say(node, self.rooms[0], "message")
            await self.all_at(node, 8)
            status = (await node.call("GET", EXT + "/status"))[1]
            self.note("full", node=node.name, began=began, says_so=status["storage_full"], readable=await node.read(self.rooms[0]) is not None)
            (node.data / "quota").unlink()
            self.note("freed", node=node.name)

    # More readings

    async def search(self, node=None):
        final, node, found, place = bool(node), node or self.dice.choice(self.rig.nodes), [], ""
        body = {"search_categories": {"room_events": {"search_term": WORD, "filter": {"limit": 50}}}}
        with contextlib.suppress(NoAnswer):
            while True:
                status, page = await node.call("POST", f"{V3}/search{place}", body)
                page = page.get("search_categories", {}).get("room_events", {})
                found += [each["result"] for each in page.get("results", [])]
                if "next_batch" not in page:
                    break
                place = "?next_batch=" + page["next_batch"]
            due = None
            if final:
                rooms = (await node.call("GET", V3 + "/joined_rooms"))[1]["joined_rooms"]
                due = [e["event_id"] for room in rooms for e in await node.read(room) if WORD.lower() in (reading_of(e) or "").lower()]
            self.note("search", node=node.name, status=status, due=due, found=[
                [e["event_id"], e["unsigned"]["chat.harbor.order"], WORD.lower() in (reading_of(e) or "").lower()] for e in found])

    async def export(self, node, room, final):
        began, disk, file = self.rig.now(), node.disk_life, self.rig.work / f"export{next(self.ids)}.jsonl"
        done = await asyncio.to_thread(subprocess.run, [self.rig.harbor, "export", node.data, room, file], text=True, capture_output=True)
        head, *lines = map(json.loads, file.read_text().splitlines()) if file.exists() else [{}]
        due = [[e["event_id"], digest(reading_of(e))] for e in await node.read(room) if reading_of(e)] if final else None
        if node.disk_life == disk:
            self.note("export", node=node.name, room=room, began=began, code=done.returncode, said=done.stderr[-200:], warned=bool(head.get("warnings")), due=due,
                      lines=[[line["id"], digest(line.get("text"))] for line in lines if line["type"] == "message"])

    async def calm(self, phase):
        await super().calm(phase)
        if phase == "after":
            for room in self.rooms:
                status, _ = await self.moderators[0].call("PUT", f"{V3}/rooms/{room}/state/m.room.topic", {"topic": "the last"})
                self.note("last_topic", room=room, status=status, topic="the last")

    async def run(self, nemesis):
        await super().run(nemesis)
        for node in (n for n in self.rig.nodes if n not in self.removed):
            await self.search(node)
        for node in self.hosts:
            await self.export(node, self.rooms[0], final=True)
        doors = Doors(self)
        await doors.try_all()
        await self.lose_home()
        doors.look_for_secrets()

    async def lose_home(self):
        """For good. A hall goes on, and nothing is said to have reached it."""
        await self.home.kill()
        for gateway in self.gateways:
            hall = [n for n in self.walkers if n.ports["lan"] == gateway.ports["lan"] and n not in self.removed]
            event = (await gateway.send(self.rooms[0], f"homeless-{gateway.name} talk"))[1].get("event_id")
            path = f"{V3}/rooms/{self.rooms[0]}/event/{event}"

            async def have_it():
                return all([(await n.call("GET", path))[0] == 200 for n in hall])
            reached = await self.until(have_it, judge.PATH_S)
            self.note("homeless", node=gateway.name, reached=bool(reached), state=(await gateway.call("GET", path))[1].get("unsigned", {}).get("chat.harbor.delivery"))


def reading_of(event):
    """A message's text as it reads now."""
    if event["type"] == "m.room.message" and "chat.harbor.edits" not in event["unsigned"]:
        return words_of(event["unsigned"].get("m.relations", {}).get("m.replace", event))


async def measure(options, out):
    history = await faults.record(Rough(options, out))
    broken = judge.report(history, rough_judge.RoughJudge)
    return forgeries.all_caught(history, rough_judge.RoughJudge, rough_judge.forgeries) and not broken
