"""The venue of `faults`, too large for a phone to hold: rooms that few are in, latecomers, files, private talk, erasure and the app's stream."""
import asyncio, contextlib, json, shutil, traceback
import faults, forgeries, judge, wide_judge
from clients import EXT, V3, Browser, NoAnswer, Synced
from conference import digest

NOISE_PER_S, SIDE_TALK = 3, 150


class Streamer(Browser):
    """It follows the stream, as the app does, and takes its cursor along to the next host."""
    streams = True

    async def follow(self):
        cursor = ""
        while True:
            host, writer = self.host, None
            try:
                if not host.up or (await self.call("GET", EXT + "/host", host=host))[0] != 200:
                    raise NoAnswer()
                disk, (reader, writer) = host.disk_life, await host.connect()
                reader._limit = 1 << 24
                writer.write(f"GET {EXT}/sync?heartbeat=1000{cursor} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.tokens.get(host)}\r\n\r\n".encode())
                if (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), self.PATIENCE)).split()[1] != b"200":
                    raise NoAnswer()
                while host is self.host:
                    began, sync = self.rig.now(), json.loads(await asyncio.wait_for(reader.readuntil(b"\n"), self.PATIENCE))
                    if "next_batch" in sync:
                        if len(sync) > 1:
                            await self.take(sync, host, disk)
                        cursor, self.synced = "&since=" + sync["next_batch"], Synced(began, host, disk)
            except (NoAnswer, OSError, EOFError, TimeoutError):
                self.lost |= host is self.host
                await asyncio.sleep(0.5)
            finally:
                if writer:
                    writer.close()


class Wide(faults.Faults):
    disk_mb = 1024  # A node with under 512 MB free takes no files.
    browser = Streamer
    often = faults.OFTEN + ["join_late"] * 3 + ["leave_and_return", "share_file", "share_file", "rename", "write_privately", "write_privately"]
    once = faults.ONCE + ["ban_from_window"] * 3 + ["ban_after_return"] * 4 + ["erase_person", "file_custody", "file_custody"]

    def spawn(self, work):
        async def guarded():
            try:
                await work
            except Exception:
                self.note("harness_error", why=traceback.format_exc())
                traceback.print_exc()
        super().spawn(guarded())

    async def start_nodes(self):
        """The servers first get more than spare air brings a phone, so that every phone holds only a part."""
        self.note("wide")
        self.noise, *self.sides = (self.rig.room(name) for name in ("Noise", "Side0", "Side1", "Side2", "Side3"))
        self.files, self.letters, self.invited = [], [], set()
        for node in self.rig.nodes:
            node.flags += [f"--erase-after={self.options.erase_after}"]
        for client in self.clients:
            client.on_sync = lambda client, host, sync: self.invited.update((client, room) for room in sync.get("rooms", {}).get("invite", {}))
        await self.rig.start_all(self.hosts)
        await asyncio.gather(*(host.join(self.noise) for host in self.hosts))

        async def flood(host):
            for _ in range(self.options.noise // 8 // len(self.hosts)):
                while await self.make_noise(host) != 200:
                    await asyncio.sleep(0.3)
        await asyncio.gather(*map(flood, self.hosts * 8))
        await self.rig.start_all(self.phones)

    async def make_noise(self, host):
        with contextlib.suppress(NoAnswer):
            return (await host.send(self.noise, f"n{next(self.ids)} talk in a room that no phone is in"))[0]

    async def open_committee(self):
        await super().open_committee()
        self.shelf = (await self.founder.post(V3 + "/createRoom", {"preset": "public_chat"}))[1]["room_id"]
        self.sharers = self.walkers[:5] + self.phones[-1:] + self.guests[:4]  # No fault bans or revokes these.
        joins = [(each, self.shelf) for each in self.sharers]
        for room in self.sides:
            for member in [self.home, *self.dice.sample(self.phones[6:], 3), self.dice.choice(self.guests), self.dice.choice(self.browsers)]:
                joins.append((member, room))
                member.member_of.append(room)
        await asyncio.gather(*(member.join(room) for member, room in joins))
        self.all_rooms += self.sides

    async def build(self):
        await super().build()
        self.cast = self.rig.history[-1]

        async def fill(room):
            for _ in range(SIDE_TALK):
                await self.say(self.dice.choice([c for c in self.clients if room in c.member_of]), room)
        await asyncio.gather(*map(fill, self.sides))

    async def talk(self):
        async def noise():
            while not self.over:
                await asyncio.sleep(1 / NOISE_PER_S)
                self.spawn(self.make_noise(self.dice.choice(self.hosts)))
        await asyncio.gather(super().talk(), noise())

    def lose_disk(self, node, old_copy=None, openly=True, how=None):
        super().lose_disk(node, old_copy, openly, how)
        shutil.rmtree(node.data / "files", ignore_errors=True)

    async def done(self, client, method, path, body=None, seconds=170):
        """It is tried again for as long as the node says so."""
        end = self.rig.now() + seconds
        while True:
            status, answer = 503, {}
            with contextlib.suppress(NoAnswer):
                status, answer = await client.call(method, path, body)
            if status not in (503, 504) or self.rig.now() > end:
                return status, answer
            await asyncio.sleep(0.2)

    # Latecomers

    async def enter(self, phone, room):
        began, (status, answer) = self.rig.now(), await self.done(phone, "POST", f"{V3}/rooms/{room}/join", {})
        self.note("joined", node=phone.name, room=room, began=began, status=status, error=answer.get("error"))
        if status == 200:
            phone.member_of.append(room)
            self.cast["members"][room].append(phone.name)
        return status == 200

    async def until_it_has_left(self, phone, room):
        """So that no later fault loses a join with its disk."""
        event = await self.insist(phone, room)

        async def has_left():
            return event in self.probed
        await self.until(has_left, 60)

    async def join_late(self):
        room = self.dice.choice(self.sides + self.rooms[1:])
        with self.claim([p for p in self.phones[2:] if room not in p.member_of and p not in self.removed]) as [phone]:
            if await self.enter(phone, room):
                await self.until_it_has_left(phone, room)

    async def leave_and_return(self):
        room = self.dice.choice(self.sides + self.rooms[1:])
        with self.claim([p for p in self.phones[2:] if room in p.member_of and p not in self.removed]) as [phone]:
            phone.member_of.remove(room)
            self.cast["members"][room].remove(phone.name)
            await asyncio.sleep(3)
            await self.done(phone, "POST", f"{V3}/rooms/{room}/leave", {})
            if self.dice.random() < 0.5:
                await phone.crash()
                await phone.start()
            await asyncio.sleep(self.dice.uniform(5, 30))
            if await self.enter(phone, room):
                await self.until_it_has_left(phone, room)

    # Moderation by a phone that has company, but has only just come

    async def ban_at_once(self, author, target, room, after, back):
        began, known = self.rig.now(), list(author.rooms.get(room, ()))
        status, answer = await self.done(author, "POST", f"{V3}/rooms/{room}/ban", {"user_id": target.user})
        self.note("removal", how="ban", node=author.name, target=target.name, room=room, status=status, error=answer.get("errcode"),
                  began=began, known=known, after=after, back=back)
        await self.until_it_has_left(author, room)

    async def ban_from_window(self):
        room = self.dice.choice(self.sides)
        with self.claim([m for m in self.moderators if room not in m.member_of],
                        [c for c in self.walkers[6:] + self.guests[5:] + self.browsers[3:] if room in c.member_of and c not in self.removed]) as [author, target]:
            self.removed.add(target)
            back = self.rig.now()
            if await self.enter(author, room):
                await self.ban_at_once(author, target, room, "join", back)

    async def ban_after_return(self):
        with self.claim(self.moderators, [c for c in self.attendees() if c not in self.removed]) as [author, target]:
            self.removed.add(target)
            room, how = self.dice.choice([r for r in target.member_of if r in author.member_of]), self.dice.choice(["restart", "wipe"])
            await author.crash()
            if how == "wipe":
                self.lose_disk(author)
            await self.chatter(target, 8, room)
            await asyncio.sleep(self.dice.uniform(2, 15))
            back = self.rig.now()
            await author.start()
            await self.ban_at_once(author, target, room, how, back)

    async def erase_person(self):
        async def act(author, target, room):
            status, answer = await author.post(EXT + "/erase", {"user_id": target.user})
            self.note("erased", target=target.name, status=status)
            return status, answer
        await self.remove("venue ban", act, self.attendees(), everywhere=True)

    # Names, files and private talk

    async def rename(self):
        with self.claim([p for p in self.phones if p not in self.removed]) as [phone]:
            name = f"Name {next(self.ids)}"
            if (await self.done(phone, "PUT", f"{V3}/profile/{phone.user}/displayname", {"displayname": name}))[0] == 200:
                self.note("renamed", node=phone.name, name=name)

    async def upload(self, client):
        name, host = f"f{next(self.ids)}", client.host
        content = {"name": name, "data": self.dice.randbytes(self.dice.choice([200, 20_000, 150_000])).hex()}
        began, (status, answer) = self.rig.now(), await self.done(client, "POST", f"/_matrix/media/v3/upload?filename={name}", content, 20)
        if status == 200:
            url = answer["content_uri"]
            status, answer = await self.done(client, "PUT", f"{V3}/rooms/{self.shelf}/send/m.room.message/{name}", {"msgtype": "m.file", "body": name, "url": url}, 20)
        if status != 200:
            return None
        line = self.note("file", node=client.name, host=host.name, id=name, event=answer["event_id"], url=url, digest=digest(json.dumps(content)), began=began)
        self.files.append(line)

        async def has_left():
            mark = (await client.call("GET", f"{EXT}/files/{line['event']}"))[1].get("delivery")
            if mark in judge.STEPS[1:] and line["event"] in self.left:
                line.update(left=self.rig.now(), mark=mark)
            return "left" in line
        await self.until(has_left, 40)
        return line

    async def share_file(self):
        await self.upload(self.dice.choice(self.sharers))

    async def file_custody(self):
        """The moment that a file has left, its sender loses its disk."""
        with self.claim(self.walkers[2:5]) as [phone]:
            if "left" in (await self.upload(phone) or ()):
                await phone.kill()
                self.lose_disk(phone)
                await phone.start()

    async def write_privately(self):
        """A new sealed room, in which the invitee is written to before she has heard of it."""
        pool = self.walkers[:5] + self.phones[-2:]
        writer, reader = self.dice.sample(pool, 2)
        began, (status, answer) = self.rig.now(), await self.done(writer, "POST", V3 + "/createRoom", {"preset": "private_chat", "is_direct": True, "invite": [reader.user]}, 20)
        if status != 200:
            return
        room = answer["room_id"]
        line = self.note("letter", node=writer.name, to=reader.name, room=room, began=began, posts=[])
        self.letters.append((line, writer, reader))

        async def write(client):
            words = f"w{next(self.ids)} {wide_judge.PHRASE}"
            status, answer = await self.done(client, "PUT", f"{V3}/rooms/{room}/send/m.room.message/{words.split()[0]}", {"msgtype": "m.text", "body": words}, 20)
            if status == 200:
                line["posts"].append([answer["event_id"], words, client.name, self.rig.now()])

        async def is_invited():
            return (reader, room) in self.invited
        await write(writer)
        if await self.until(is_invited, 40) and (await self.done(reader, "POST", f"{V3}/rooms/{room}/join", {}, 20))[0] == 200:
            await write(reader)
        await write(writer)

    # What is read at the end

    async def calm(self, phase):
        async def accept(line, writer, reader):
            line["invited"] = (reader, line["room"]) in self.invited
            line["join"] = (await self.done(reader, "POST", f"{V3}/rooms/{line['room']}/join", {}, 20))[0]
        await asyncio.gather(super().calm(phase), *(accept(*letter) for letter in self.letters))

    async def download(self, client, line):
        status, content = await self.done(client, "GET", "/_matrix/client/v1/media/download/" + line["url"].removeprefix("mxc://"), seconds=30)
        self.note("download", node=client.name, id=line["id"], status=status, digest=digest(json.dumps(content)))

    async def read_everything(self):
        await super().read_everything()
        for line, *pair in self.letters:
            for client in pair:
                self.note("letter_read", node=client.name, room=line["room"], read={
                    e["event_id"]: e["content"].get("chat.harbor.unreadable") or e["content"].get("body") for e in await client.read(line["room"]) or []})
        erased = {l["target"] for l in self.rig.history if l["is"] == "erased"}
        targets = {send["reply_to"] for send in self.said.values() if send["verb"] == "redact"}
        sought = [id for id, send in self.said.items() if send["verb"] in ("message", "edit")
                  and (id in targets or send["node"] in erased or send["verb"] == "edit" and send["reply_to"] in targets)]
        control = next(id for id, send in reversed(self.said.items()) if send["phase"])
        for node in self.rig.nodes:
            content = b""
            for file in filter(lambda each: each.is_file(), node.data.rglob("*")):
                with contextlib.suppress(FileNotFoundError):
                    content += file.read_bytes()
            self.note("on_disk", node=node.name, sought=sought, found=[id for id in sought if self.words[id].encode()[:24] in content],
                      control=self.words[control].encode()[:24] in content, private=wide_judge.PHRASE.encode() in content)
        await asyncio.gather(*(self.download(client, line) for line in self.files for client in self.dice.sample(self.sharers, 2)))


async def measure(options, out):
    history = await faults.record(Wide(options, out))
    broken = judge.report(history, wide_judge.WideJudge)
    return forgeries.all_caught(history, wide_judge.WideJudge, wide_judge.forgeries) and not broken
