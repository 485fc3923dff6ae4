"""Stories of the `terms` part about single requests, and what they must be answered."""
from clients import EXT, V3, Client, password_login, request_for
from life_stage import Probe, Stage
from signing import raw, text
from terms_venue import Terms


async def sign_ins(venue: Terms, stage: Stage) -> None:
    home, browser = venue.home, await venue.browser(venue.home)
    for server in venue.servers:
        venue.expect("a browser signs in at every server", (await browser.call("GET", V3 + "/account/whoami", host=server))[1].get("user_id"), browser.user)
    offer = (await home.http(None, "POST", EXT + "/device/challenge", {"enrolment": browser.enrolment}))[1]
    login = offer | {"enrolment": browser.enrolment, "proof": text(browser.device.sign("login", raw(offer["challenge"])))}
    statuses = [(await host.http(None, "POST", EXT + "/device/login", login))[0] for host in (venue.gateways[0], home, home)]
    venue.expect("a proof is good once, at one host", statuses, [403, 200, 403])
    phone = venue.phones[1]
    tokens = [(await phone.http(None, "POST", V3 + "/login", password_login(phone.user, phone.password)))[1]["access_token"] for _ in range(33)]
    venue.expect("a 33rd session ends the oldest", [(await phone.http(token, "GET", V3 + "/account/whoami"))[0] for token in tokens], [401] + [200] * 32)


async def unsigned_drafts(venue: Terms, stage: Stage) -> None:
    browser, name = await venue.browser(venue.home), stage.word()
    await stage.open(venue.guests[0])
    await browser.join(stage.room)
    status, _ = await venue.persist(browser, "PUT", *request_for(stage.room, stage.word()))
    venue.expect("a browser's token alone writes nothing", [status, await stage.talk(venue.home)], [428, []])
    await stage.put_level(venue.guests[0], browser, 100)
    status, answer = await venue.persist(browser, "POST", stage.path("ban"), {"user_id": venue.phones[1].user, "chat.harbor.seen": ["$" + "ab" * 20]})
    venue.expect("a host that lacks what was seen drafts no ban", [status, answer.get("errcode")], [409, "CHAT.HARBOR_BEHIND"])
    draft = (await browser.call("POST", V3 + "/createRoom", {"preset": "public_chat", "name": name, "topic": name}))[1]
    status, _ = await browser.call("POST", f"{EXT}/drafts/{draft['draft_id']}", {"signature": text(browser.device.sign("event", raw(draft["signed_content"])))})
    venue.expect("a half-signed room is not stored", [status, (await browser.call("GET", V3 + "/joined_rooms"))[1]["joined_rooms"]], [428, [stage.room]])


async def beyond_the_limits(venue: Terms, stage: Stage) -> None:
    async def send(**content: object) -> int:
        return (await venue.persist(ana, "PUT", stage.path("send/m.room.message/" + stage.word()), {"msgtype": "m.text", "body": "b"} | content))[0]

    def mentions(count: int) -> dict[str, object]:
        return {"m.mentions": {"user_ids": [f"@u{number + 1}:harbor" for number in range(count)]}}
    await stage.open(ana := venue.guests[0])
    deep: object = 1
    for _ in range(40):
        deep = [deep]
    venue.expect("what is at a limit is taken", [await send(body="é" * 4000), await send(**mentions(32))], [200, 200])
    statuses = [await send(body="é" * 4000 + "a"), await send(**mentions(33)), await send(deep=deep),
                (await ana.post(stage.path("leave"), {"reason": "r" * 501}))[0]]
    venue.expect("what is beyond a limit is refused", [status in (400, 413) for status in statuses], [True] * 4, statuses)
    venue.expect("what is at a limit is taken", await stage.talk(ana), ["é" * 4000, "b"])
    for rest, body in (("m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"}), ("m.room.history_visibility", {"history_visibility": "joined"}),
                       ("m.room.join_rules", {"join_rule": "knock"}), ("m.room.canonical_alias", {"alias": "#a:harbor"})):
        await stage.is_refused("what Harbor cannot do is refused", ana, stage.path("state/" + rest), body)


async def spent_allowance(venue: Terms, stage: Stage) -> None:
    async def count(reader: Client) -> object:
        return len(await stage.talk(reader))
    await stage.open(ana := await venue.newcomer(venue.home))
    taken = 0
    while taken < 20_000 and (answer := await venue.persist(ana, "PUT", *request_for(stage.room, stage.word())))[0] == 200:
        taken += 1
    venue.expect("an allowance ends openly", [taken > 11_000, answer[0], answer[1].get("errcode")], [True, 403, "CHAT.HARBOR_ALLOWANCE_SPENT"], taken)
    await stage.comes("a spent allowance withdraws nothing", count, taken, *venue.servers)


async def organisers_rights(venue: Terms, stage: Stage) -> None:
    ana, olga = venue.guests[0], venue.organiser
    await stage.open(ana)
    await stage.join(olga)
    await stage.comes("a join arrives", stage.standing_of(olga), "join", ana)
    venue.expect("nobody bans an organiser", (await venue.persist(ana, "POST", stage.path("ban"), {"user_id": olga.user}))[0], 403)
    await stage.do(olga, "PUT", stage.path("state/m.room.topic"), {"topic": "hers"})
    await stage.comes("an organiser has every right", stage.state("m.room.topic", "topic"), "hers", ana, *venue.servers)


async def namesakes(venue: Terms, stage: Stage) -> None:
    await stage.open(reader := venue.phones[1])
    people = [(await venue.newcomer(host), name) for host, name in zip(venue.servers, ["Paula Roe", "Paula Roe", "P\u0430ul Doe"])]
    for person, name in people:
        await stage.join(person)
        await stage.do(person, "PUT", f"{V3}/profile/{person.user}/displayname", {"displayname": name})
    for person, name in people:
        numbered = f"{name} ({person.user[1:].removesuffix(':harbor')})"
        await stage.comes("a look-alike has its number", stage.state("m.room.member/" + person.user, "displayname"), numbered, reader, *venue.servers)


async def evidence(venue: Terms, stage: Stage) -> None:
    async def versions(reader: Client) -> object:
        answer = (await reader.call("GET", stage.path("evidence/" + event, EXT)))[1]
        return [words for words in said if any(words.encode() in raw(version.split(".")[0]) for version in answer.get("versions", []))]
    ana, bob, olga = venue.phones[1], venue.guests[0], await venue.newcomer(venue.home, "organiser")
    await stage.open(ana)
    await stage.join(bob, olga)
    words, event = await stage.say(ana)
    said = [words] + [(await stage.say(ana, verb="edit", target=event))[0] for _ in range(5)]
    await stage.comes("evidence is a message and its last three edits", versions, [words, *said[-3:]], bob, olga)
    await stage.say(ana, verb="redact", target=event)
    await stage.comes("deleted evidence is for organisers", versions, [], bob)
    await stage.comes("deleted evidence is for organisers", versions, [words, *said[-3:]], olga)


async def second_device(venue: Terms, stage: Stage) -> None:
    async def posts(reader: Client) -> object:
        contents = [event["content"] for event in await reader.read(stage.room) or [] if event["type"] == "m.room.message"]
        return [content.get("chat.harbor.unreadable") or content["body"] for content in contents]
    ana, bob = venue.guests[0], await venue.newcomer(venue.gateways[0])
    await stage.do(bob, "POST", f"{V3}/rooms/{venue.lobby.id}/join", {})
    await stage.open(ana, bob)
    await stage.accept(bob)
    await stage.comes("a join arrives", stage.standing_of(bob), "join", ana)
    await stage.comes("private talk arrives", stage.talk, [(await stage.say(ana))[0]], bob)
    await bob.move_to(venue.home)
    await stage.comes("a new device reads only later talk", posts, ["no_key"], bob)
    await stage.comes("a new device reads only later talk", posts, ["no_key", (await stage.say(ana))[0]], bob)


async def strange_room(venue: Terms, stage: Stage) -> None:
    for node in venue.phones + venue.servers:
        status, page = await node.call("GET", f"{V3}/rooms/{venue.noise}/messages?dir=b&chat.harbor.gap=stop")
        if node in venue.servers:
            venue.expect("a server has no gap", [status, page.get("chat.harbor.gap")], [200, None], node.name)
        elif status == 200:
            venue.expect("a phone doubts a room that it does not keep", page["chat.harbor.catching_up"], True, node.name)


async def bad_requests(venue: Terms, stage: Stage) -> None:
    async def held() -> object:
        return (await home.call("GET", EXT + "/status"))[1]["events_held"]
    home, enrolment = venue.home, raw((await venue.browser(venue.home)).enrolment)
    await venue.settle("before the bad requests")
    before = await held()
    for at in range(len(enrolment)):
        spoilt = text(enrolment[:at] + bytes([enrolment[at] ^ 1]) + enrolment[at + 1:])
        for path in "/device/login", "/badge/login", "/events":
            status, _ = await home.http(None, "POST", EXT + path, {"enrolment": spoilt, "challenge": text(bytes(32)), "proof": text(bytes(64)), "needs": [spoilt]})
            venue.expect("a bad request is refused", 400 <= status < 500, True, path, at, status)
    venue.expect("nothing is stored without a badge", await held(), before)
    for body in b"[", b"[]", b"null", b"\xff\xfe", b'{"msgtype":7,"body":{}}', b"[" * 50_000:
        status, _, _ = await home.exchange(home.password, "PUT", f"{V3}/rooms/{venue.lobby.id}/send/m.room.message/{stage.word()}", body)
        venue.expect("a bad request is refused", status, 400, str(body[:30]))
    statuses = [(await home.http(None, "POST", V3 + "/login", password_login(home.user, password)))[0] for password in ["wrong"] * 40 + [home.password]]
    venue.expect("the right password always passes", [429 in statuses, statuses.count(200), statuses[-1]], [True, 1, 200])


async def mentions_and_blocking(venue: Terms, stage: Stage) -> None:
    async def mentions(reader: Client) -> object:
        return [each["event_id"] for each in (await reader.call("GET", stage.path("mentions", EXT)))[1].get("chunk", [])]

    async def is_synced(reader: Client) -> object:
        return words in str((await reader.call("GET", V3 + "/sync"))[1])
    ana, bob, words = await venue.newcomer(venue.home), venue.phones[1], stage.word()
    await stage.open(ana)
    await stage.join(bob)
    message = {"msgtype": "m.text", "body": words, "m.mentions": {"user_ids": [ana.user]}}
    event = (await stage.do(bob, "PUT", stage.path("send/m.room.message/" + words), message))["event_id"]
    await stage.do(ana, "PUT", f"{V3}/profile/{ana.user}/displayname", {"displayname": stage.word()})
    await stage.comes("a mention outlasts a new name", mentions, [event], ana)
    for blocked in {bob.user: {}}, {}:
        await stage.do(ana, "PUT", f"{V3}/user/{ana.user}/account_data/m.ignored_user_list", {"ignored_users": blocked})
        venue.expect("blocking hides talk until it is undone", await is_synced(ana), not blocked)


def metric(name: str) -> Probe:
    """The least of its values."""
    async def probe(reader: Client) -> object:
        page = (await reader.host.exchange((reader.host.data / "keys/metrics").read_text().strip(), "GET", "/metrics"))[2].decode()
        return min((float(line.split()[-1]) for line in page.splitlines() if line.startswith((name + " ", name + "{"))), default=None)
    return probe


async def alarms(venue: Terms, stage: Stage) -> None:
    home, gateway = venue.home, venue.gateways[0]
    token = (home.data / "keys/metrics").read_text().strip()
    statuses = [(await home.http(token, "GET", path))[0] for path in (EXT + "/overview", V3 + "/sync")] + [(await home.exchange(None, "GET", "/metrics"))[0]]
    venue.expect("the token of the metrics opens nothing else", statuses, [401] * 3)
    causes = ("harbor_online", gateway), ("harbor_gateway_connected", home), ("harbor_storage_writable", gateway)
    await venue.burst(gateway)
    async with venue.apart(gateway):
        (gateway.data / "quota").write_text("1")
        await venue.write_until_full(gateway, "a quota refuses openly")
        for name, node in causes:
            await stage.comes("an alarm begins and ends", metric(name), 0, node)
        (gateway.data / "quota").unlink()
    for name, node in causes:
        await stage.comes("an alarm begins and ends", metric(name), 1, node)


STORIES = [bad_requests, mentions_and_blocking, sign_ins,
           unsigned_drafts, beyond_the_limits, organisers_rights, namesakes, evidence, second_device, strange_room, alarms, spent_allowance]
