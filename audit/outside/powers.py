"""Tries to break sealed frames, erasure, reports and the limits of a desk, on seven real nodes. Each try has a control that must succeed."""
import asyncio, hashlib, hmac, json, os, random, struct, subprocess
from pathlib import Path
from clients import EXT, V3, Browser, Guest
from radios import RECEIVE, Air
from rig import Rig, sh
from signing import BY_DESK, BY_VENUE, Badge, Key, raw, text

ERASE_S, PATIENCE_S, QUIET_S = 5, 90, 5
VENUE = "name = Fest\nwifi = FestNet\nhome = localhost\ndesks = Front\n[room Lobby]\n"


class TappedAir(Air):
    def __init__(self, dice):
        super().__init__("broadcast", 0, dice)
        self.heard = []

    def launch(self, radio, delay_s, head, frame):
        self.heard.append(bytes(frame))
        super().launch(radio, delay_s, head, frame)

    async def inject(self, node, frames):
        radio = self.radios[node, "wifi"]
        for frame in frames:
            radio.door.sendto(struct.pack(">BBi", 1, RECEIVE, 9999) + frame, radio.address)
            await asyncio.sleep(0.003)


def unsealed(frame, key):
    """As in docs/links.md, less the check of the tag."""
    secret = hmac.digest(bytes(32), key, "sha256")
    cipher_key = hmac.digest(secret, b"harbor/3/frames\1", "sha256")[16:]
    return subprocess.run(["openssl", "enc", "-aes-128-ctr", "-K", cipher_key.hex(), "-iv", (frame[:8] + bytes(8)).hex()],
                          input=frame[8:], capture_output=True, check=True).stdout


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def stub_of(event, words):
    start = len(event) - 64 - len(words) - 8
    return bytes([event[0], event[1] | 128]) + event[2:start] + varint(len(words)) + hashlib.sha256(event[start:-64]).digest()[:20] + event[-64:]


def phrase():
    return "q" + os.urandom(12).hex()


class Powers:
    def __init__(self, options, out):
        self.rig, self.dice, self.broken = Rig(options.harbor, out, ["east", "corner", "internet"], 0), random.Random(options.seed), []

    def must(self, promise, holds, *evidence):
        print(f"{'ok' if holds else 'BROKEN':7}{promise}", *(() if holds else evidence), flush=True)
        self.broken += [] if holds else [promise]

    async def until(self, holds, seconds=PATIENCE_S):
        end = self.rig.now() + seconds
        while not (held := await holds()) and self.rig.now() < end:
            await asyncio.sleep(0.5)
        return held

    async def done(self, client, method, path, body=None):
        """The status and the answer, once the node is no longer catching up."""
        for _ in range(PATIENCE_S):
            status, answer = await client.call(method, path, body)
            if status != 503:
                break
            await asyncio.sleep(1)
        return status, answer

    async def say(self, client, words, **how):
        async def sent():
            return (await client.send(self.room, words, **how))[1].get("event_id")
        return await self.until(sent)

    async def content_at(self, node, event):
        return (await node.call("GET", f"{V3}/rooms/{self.room}/event/{event}"))[1].get("content")

    async def shown(self, nodes, event, words):
        async def by_all():
            return all([words in json.dumps(await self.content_at(node, event)) for node in nodes])
        return await self.until(by_all)

    def holders_of(self, words, nodes=None):
        return {node.name: files for node in nodes or self.rig.nodes if (files := node.files_with(words.encode()))}

    async def must_go(self, what, words, nodes=None):
        async def is_gone():
            return not self.holders_of(words, nodes)
        self.must(f"{what} is in no node's files", await self.until(is_gone), self.holders_of(words, nodes))

    async def signed(self, event):
        """A message's bytes, and its device's enrolment."""
        version = (await self.olga.call("GET", f"{EXT}/rooms/{self.room}/evidence/{event}"))[1]["versions"][0]
        return map(raw, version.split(".")[:2])

    async def build(self):
        rig, self.air = self.rig, TappedAir(self.dice)
        (rig.work / "venue.conf").write_text(VENUE)
        (rig.work / "list.csv").write_text("name,email,role\nOda,o@a.example,organiser\nTom,t@a.example,\n")
        rig.cli("venue", "make", rig.venue, rig.work / "venue.conf", rig.work / "list.csv")
        self.desk_file = rig.venue / "setup/gateway-front/desk"
        [self.home], [self.desk] = rig.add("home", ["home"]), rig.add("gateway", ["desk"])
        (self.olga, self.otto), (self.ana, self.ben, self.cem) = rig.add("organiser", ["olga", "otto"]), rig.add("attendee", ["ana", "ben", "cem"])
        self.guest, self.pest = [Guest(rig, name, badge, self.desk) for name, badge in rig.badges("attendee", [phrase(), phrase()])]
        self.room = rig.room("All")
        self.home.plug("net", "internet")
        self.home.flags = ["--no-lan", "--import", rig.venue / "venue.events"]
        for node in rig.nodes[1:]:
            node.plug("lan", "east")
            node.flags = self.air.flags_for(node)
        self.desk.plug("net", "internet")
        self.desk.flags += ["--home", self.home.address("net") + ":8428", "--desk", self.desk_file]
        for node in rig.nodes:
            node.flags += [f"--erase-after={ERASE_S}"]
        await rig.start_all(rig.nodes)
        await asyncio.gather(*(each.join(self.room) for each in [*rig.nodes, self.guest, self.pest]))

    async def try_frames(self):
        air, words, key = self.air, phrase(), Badge(Path(self.ana.badge).read_text()).frame_key
        await self.shown(self.rig.nodes, await self.say(self.ana, "hello"), "hello")
        await asyncio.sleep(QUIET_S)
        await self.cem.move("lan", "corner")
        first, event = len(air.heard), await self.say(self.ana, words)
        await self.shown([self.olga, self.otto, self.ben, self.desk], event, words)
        message, _ = await self.signed(event)
        frames = list(dict.fromkeys(air.heard[first:]))
        opened = [unsealed(frame, key) for frame in frames]

        def parts_in(frames):
            return [at for at in range(len(message) - 7) if any(message[at:at + 8] in frame for frame in frames)]
        self.must("control: a badge opens the frames", len(parts_in(opened)) > len(message) / 2, [frame.hex() for frame in opened])
        self.must("no frame shows 8 bytes of the message", not parts_in(air.heard))
        flipped = [frame[:at] + bytes([frame[at] ^ 1 << at % 8]) + frame[at + 1:] for frame in frames for at in range(len(frame))]
        resized = [each for frame in frames for each in (frame[:-1], frame + b"\0", frame[:8], frame[:3], b"")]
        for what, lies in ("altered", flipped + resized), ("unsealed", opened + [bytes(8) + frame for frame in opened]):
            await air.inject(self.cem, lies)
            await asyncio.sleep(QUIET_S)
            self.must(f"{len(lies)} {what} frames are refused", await self.content_at(self.cem, event) is None)
        await air.inject(self.cem, frames * 20)
        self.must("control: the true frames are taken", await self.shown([self.cem], event, words))
        self.must("a replay doubles nothing", json.dumps(await self.cem.read(self.room)).count(words) == 1)
        await self.cem.move("lan", "east")

    async def try_stubs(self):
        """A browser brings a server that is cut off a message's stub, alone and then with a deletion that nobody with the right has signed."""
        words, relay = phrase(), Browser(self.rig, "relay", self.guest.badge, [self.home], self.dice)
        own = await self.say(relay, "mine")
        await self.home.move("net", None)
        event = await self.say(self.ana, words)
        await self.shown([self.olga], event, words)
        message, enrolment = await self.signed(event)
        stub = stub_of(message, words)
        self.must("control: the stub has the message's id", hashlib.sha256(stub).hexdigest()[:36] == event[1:37])
        draft = raw((await relay.call("PUT", f"{V3}/rooms/{self.room}/redact/{own}/stub", {}))[1]["signed_content"])
        deletion = draft.replace(bytes.fromhex(own[1:]), bytes.fromhex(event[1:]))
        for needs in [stub], [deletion + relay.device.sign("event", deletion), stub], [stub]:
            await relay.call("POST", EXT + "/events", {"needs": [text(each) for each in [enrolment, *needs]], "events": []})
        self.must("a stub without an order is not shown", await self.content_at(self.home, event) is None)
        await self.home.move("net", "internet")
        await self.shown([self.home], event, words)
        await asyncio.sleep(3 * ERASE_S)
        self.must("no relay censors with a stub", await self.shown(self.rig.nodes, event, words))

    async def try_erasure(self):
        first, edit, reaction, others, hidden = [phrase() for _ in range(5)]
        start, event = len(self.air.heard), await self.say(self.ana, "a " + first)
        edited = await self.say(self.ana, "b " + edit, verb="edit", target=event)
        await self.shown([self.ben], event, "body")
        await self.say(self.ben, "c answer", target=event)
        reacted, guests = await self.say(self.ben, "d " + reaction, verb="react", target=event), await self.say(self.guest, "e " + others)
        moderated = await self.say(self.ana, "f " + hidden)
        for each, words in (edited, edit), (reacted, reaction), (guests, others), (moderated, hidden):
            await self.shown(self.rig.nodes, each, words)
        self.must("control: every node's files have the phrases", all(len(self.holders_of(words)) == len(self.rig.nodes) for words in (first, edit, reaction, others, hidden)))
        recording = list(dict.fromkeys(self.air.heard[start:]))
        path = f"{V3}/rooms/{self.room}/state/m.room.power_levels"
        levels = (await self.olga.call("GET", path))[1]
        await self.done(self.olga, "PUT", path, levels | {"users": levels["users"] | {self.ben.user: 50}})
        await self.cem.move("lan", "corner")
        await self.otto.kill()
        self.must("control: a moderator hides a message", await self.say(self.ben, "g", verb="redact", target=moderated) and await self.shown([self.ana], moderated, "{}"))
        for at, (client, target) in enumerate([(self.ana, event), (self.ben, reacted), (self.olga, guests), (self.ana, moderated)]):
            await self.say(client, f"h{at}", verb="redact", target=target)
        await self.must_go("before two nodes are back, a deleted message", first, [n for n in self.rig.nodes if n not in (self.cem, self.otto)])
        await self.cem.move("lan", "east")
        await self.otto.start()
        for what, words in ("a deleted message", first), ("its edit", edit), ("a deleted reaction", reaction), ("what an organiser deleted", others), \
                ("what its author deleted after a moderator", hidden):
            await self.must_go(what, words)
        await self.air.inject(self.ben, recording)
        await asyncio.sleep(1)
        self.must("a replay brings no erased text back", not self.holders_of(first) and not self.holders_of(edit))

    async def try_reports(self):
        reason, threat = phrase(), phrase()
        event = await self.say(self.otto, "i " + threat)
        await self.shown([self.ana], event, threat)
        room = (await self.done(self.ana, "POST", f"{V3}/rooms/{self.room}/report/{event}", {"reason": reason}))[1]["chat.harbor.room_id"]
        message, _ = await self.signed(event)
        await self.say(self.otto, "j", verb="redact", target=event)
        await self.must_go("a reported message that its author deleted", threat)
        for client in self.otto, self.ben, self.guest, self.desk, self.home:
            tries = [("POST", "join", {}), ("GET", "messages?dir=b", None), ("GET", "state", None), ("POST", "invite", {"user_id": client.user}),
                     ("POST", "ban", {"user_id": self.ana.user}), ("POST", "kick", {"user_id": self.olga.user}), ("PUT", "state/m.room.join_rules", {"join_rule": "public"})]
            await client.call("POST", f"{EXT}/rooms/{room}/follow", {})
            statuses = [(await self.done(client, method, f"{V3}/rooms/{room}/{path}", body))[0] for method, path, body in tries]
            self.must(f"a report about an organiser is closed to {client.name}", set(statuses) <= {403, 404}, statuses)
        await self.olga.join(room)

        async def is_whole():
            report = json.dumps(await self.olga.read(room))
            return reason in report and text(message) in report
        self.must("another organiser reads it, with the erased evidence", await self.until(is_whole))
        self.must("its reason is in no node's files", not self.holders_of(reason), self.holders_of(reason))

    async def at_desk(self, job, body, password=None):
        return await self.desk.http(password or self.papers["password"], "POST", f"{EXT}/desk/{job}", body)

    async def unlock(self, badge):
        offer = (await self.at_desk("challenge", {}))[1]
        return (await self.at_desk("unlock", offer | {"enrolment": badge.enrol(raw(offer["device_key"]))}))[0], offer

    def forge(self, number, form=BY_DESK, certificate=None):
        """A badge that the desk's key signs."""
        venue, seed, label = self.guest.key.venue, os.urandom(32), bytes(8) + b"\3Eve"
        fields = varint(number) + bytes([form]) + hashlib.sha256(bytes(8) + b"Eve").digest()[:20] + Key(venue, seed).public
        fields += (certificate or raw(self.papers["certificate"])) * (form == BY_DESK)
        file = self.rig.work / f"u{number}.badge"
        file.write_text("harbor:badge/1/" + text(venue + fields + Key(venue, raw(self.papers["seed"])).sign("badge", fields) + label + seed))
        return Guest(self.rig, "forged", file, self.home)

    async def try_desk(self):
        self.papers = json.loads(self.desk_file.read_text())
        oda, tom = [person["badge"] for person in sorted(self.papers["people"], key=lambda person: person["name"])]
        statuses = [(await self.at_desk(job, {"term": "Tom", "name": "Eve"}, token))[0] for job in ("find", "issue", "challenge")
                    for token in ("guess", self.desk.password, self.guest.tokens[self.desk])]
        self.must("the desk needs its own password", set(statuses) == {401}, statuses)
        issued = (await self.at_desk("issue", {"name": "Walk In"}))[1]["badge"]
        own = self.forge(issued)
        self.must("control: the desk's key makes an attendee in its range", (await own.sign_in(self.home))[0] == 200)
        widened = varint(1) + varint(65_534) + raw(self.papers["certificate"])[-96:]
        for what, how in ("an organiser's number", [self.olga.number]), ("the venue's number", [0]), ("a wider range", [self.olga.number, BY_DESK, widened]), \
                ("an organiser's role", [issued, BY_VENUE + 1]), ("a gateway's role", [issued, BY_VENUE + 2]), ("another form", [issued, BY_DESK + 1]):
            status = (await self.forge(*how).sign_in(self.home))[0]
            self.must(f"the desk's key makes no badge with {what}", status in (400, 403), status)
        for what, badge in ("an attendee", self.guest.key), ("its own badge", Badge(Path(self.desk.badge).read_text())), ("a badge that it made", own.key):
            status, offer = await self.unlock(badge)
            statuses = [status] + [(await self.at_desk(job, offer | {"badge": tom, "replaces": tom, "reason": "stolen"}))[0] for job in ("retire", "erase", "issue")]
            self.must(f"the desk is not unlocked by {what}", set(statuses) == {403}, statuses)
        self.must("a volunteer replaces no organiser", (await self.at_desk("issue", {"replaces": oda}))[0] == 403)
        status, offer = await self.unlock(Badge(Path(self.olga.badge).read_text()))
        self.must("control: an organiser unlocks the desk", status == 200)
        statuses = [(await self.at_desk(job, offer | {"badge": number, "reason": "stolen"}))[0] for job in ("retire", "erase") for number in (oda, self.otto.number, self.home.number, 0)]
        self.must("not even she ends a badge of the staff there", set(statuses) <= {403, 404}, statuses)
        await self.at_desk("lock", {})
        self.must("a locked desk forgets her", (await self.at_desk("retire", offer | {"badge": tom, "reason": "lost"}))[0] == 403)
        for client in self.ben, self.guest, own, self.desk, self.home:
            statuses = [(await self.done(client, "POST", EXT + path, {"user_id": self.ana.user}))[0] for path in ("/erase", "/ban")]
            self.must(f"{client.name} neither erases a person nor bans from the venue", set(statuses) == {403}, statuses)
        for what, number in ("an organiser", self.otto.number), ("a server", self.home.number), ("the venue", 0):
            status = (await self.done(self.olga, "POST", EXT + "/erase", {"user_id": f"@u{number}:harbor"}))[0]
            self.must(f"an organiser does not erase {what}", status in (400, 403), status)

    async def try_erasing_a_person(self):
        words, name, late = phrase(), phrase(), phrase()
        await self.done(self.pest, "PUT", f"{V3}/profile/{self.pest.user}/displayname", {"displayname": name})
        await self.shown(self.rig.nodes, await self.say(self.pest, "k " + words), words)
        self.must("control: nodes' files have a person's names", self.holders_of(name) and self.holders_of(self.pest.name))
        await self.cem.move("lan", "corner")
        await self.home.move("net", None)
        await self.done(self.olga, "POST", EXT + "/erase", {"user_id": self.pest.user})
        await self.pest.move_to(self.home)
        self.must("control: the person still talks beyond a split", await self.say(self.pest, "l " + late))
        await asyncio.sleep(3 * ERASE_S)
        await self.cem.move("lan", "east")
        await self.home.move("net", "internet")
        for what, each in ("message", words), ("late message", late), ("chosen name", name), ("printed name", self.pest.name):
            await self.must_go(f"an erased person's {what}", each)

    async def try_files(self):
        content = phrase() * 400
        path = (await self.ana.call("POST", "/_matrix/media/v3/upload?filename=notes.json", content))[1]["content_uri"]
        event = (await self.done(self.ana, "PUT", f"{V3}/rooms/{self.room}/send/m.room.message/file", {"msgtype": "m.file", "body": "notes.json", "url": path}))[1]["event_id"]
        await self.shown(self.rig.nodes, event, "notes.json")

        def keepers():
            return [node.name for node in self.rig.nodes if any(file.is_file() and file.stat().st_size > len(content) for file in node.data.glob("files/**/*"))]

        async def all_get_it():
            return all([await node.call("GET", "/_matrix/client/v1/media/download/" + path.removeprefix("mxc://")) == (200, content) for node in (self.ben, self.cem, self.home)])

        async def is_gone():
            return not keepers()
        self.must("control: a file reaches phones and the home server", await self.until(all_get_it) and len(keepers()) > 3, keepers())
        self.must("a file is on no disk in the clear", not self.holders_of(content[:50]))
        await self.say(self.ana, "m", verb="redact", target=event)
        self.must("a deleted message's file is on no disk", await self.until(is_gone), keepers())

    async def try_the_end(self):
        words = phrase()
        await self.shown(self.rig.nodes, await self.say(self.ana, "n " + words), words)
        await asyncio.sleep(QUIET_S)
        await self.cem.move("lan", "corner")
        await asyncio.to_thread(sh, [self.rig.harbor, "venue", "end", self.rig.venue], "y\nend the event\n")
        await self.must_go("after the end, and but for a phone that is away, talk", words, [n for n in self.rig.nodes if n is not self.cem])
        await self.cem.move("lan", "east")
        await self.must_go("once that phone is back, talk", words)


async def measure(options, out):
    powers = Powers(options, out)
    try:
        await powers.build()
        for each in (powers.try_frames, powers.try_desk, powers.try_stubs, powers.try_erasure, powers.try_reports, powers.try_erasing_a_person,
                     powers.try_files, powers.try_the_end):
            await each()
        powers.must("no node dies", all(node.process.poll() is None for node in powers.rig.nodes))
    finally:
        powers.rig.close()
    return not powers.broken
