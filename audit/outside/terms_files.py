"""Stories of the `terms` part about files."""
import json
import shutil
from typing import Any

from clients import V3, Client
from life_stage import Probe, Stage
from rig import ash
from terms_venue import Terms

TOO_MUCH = [403, "M_RESOURCE_LIMIT_EXCEEDED"]


async def token_of(client: Client) -> Any:
    await client.call("GET", V3 + "/account/whoami")
    return getattr(client, "tokens", {}).get(client.host, client.host.password)


async def share(stage: Stage, client: Client, content: bytes, kind: str = "application/octet-stream") -> tuple[int, Any]:
    """The first refusal, or both answers."""
    status, _, body = await client.host.exchange(await token_of(client), "POST", "/_matrix/media/v3/upload?filename=f", content, f"Content-Type: {kind}\r\n")
    upload = json.loads(body)
    if status != 200:
        return status, upload
    message = {"msgtype": "m.file", "body": "f", "url": upload["content_uri"], "info": {"mimetype": kind}}
    status, answer = await stage.venue.persist(client, "PUT", stage.path("send/m.room.message/" + stage.word()), message)
    return status, upload | answer


async def download(client: Client, shared: Any) -> Any:
    return await client.host.exchange(await token_of(client), "GET", "/_matrix/client/v1/media/download/" + shared["content_uri"].removeprefix("mxc://"))


def gets(shared: Any, content: bytes) -> Probe:
    async def probe(reader: Client) -> object:
        return (await download(reader, shared))[2] == content
    return probe


async def largest_file(venue: Terms, stage: Stage) -> None:
    """Its sender's gateway is lost once the file is marked as at the home server."""
    gateway = venue.gateways[0]
    ana = await venue.newcomer(gateway)
    await stage.open(ana)
    content = venue.dice.randbytes((await stage.do(ana, "GET", "/_matrix/client/v1/media/config"))["m.upload.size"])
    status, shared = await share(stage, ana, content)
    venue.expect("a file of 8 MB is taken", [status, len(content) >= 7_999_000], [200, True], len(content), shared)
    await stage.comes("a file's mark reaches home", stage.mark_of(shared["event_id"]), "reached_home", ana)
    venue.expect("no disk has a file in the clear", [node.name for node in venue.rig.nodes if node.files_with(content[:64])], [])
    await gateway.kill()
    await venue.home.crash()
    venue.destroy(gateway, "everything")
    await venue.rig.start_all([gateway, venue.home])
    await stage.comes("the largest file outlasts its gateway", gets(shared, content), True, venue.home, gateway)


async def damaged_file(venue: Terms, stage: Stage) -> None:
    ana, content = venue.phones[1], venue.dice.randbytes(77_777)
    await stage.open(ana)
    _, shared = await share(stage, ana, content)
    await stage.comes("a file's mark reaches home", stage.mark_of(shared["event_id"]), "reached_home", ana)
    await venue.home.kill(gently=True)
    [blob] = [file for file in (venue.home.data / "files").rglob("*") if 0 <= file.stat().st_size - len(content) < 100]
    blob.write_bytes(blob.read_bytes()[:-900] + bytes(900))
    await venue.home.start()
    status, _, answer = await download(venue.home, shared)
    venue.expect("a damaged file is not served", status != 200 or answer == content, True)
    await stage.comes("a damaged file is fetched again", gets(shared, content), True, venue.home)


async def cramped_gateway(venue: Terms, stage: Stage) -> None:
    gateway, guest, phone, content = venue.gateways[1], venue.guests[-1], venue.phones[1], venue.dice.randbytes(50_000)
    await stage.open(guest)
    await stage.join(phone)
    await ash(f"fallocate -l {shutil.disk_usage(gateway.disk).free - 300 * 2**20} {gateway.disk}/ballast; sleep 3")
    try:
        status, answer = await share(stage, guest, content)
        venue.expect("a cramped server takes no file", [status, answer.get("errcode")], TOO_MUCH)
        await stage.say(guest)
        _, shared = await share(stage, phone, content)
        await stage.comes("a file passes a cramped server", stage.mark_of(shared["event_id"]), "reached_home", phone)
        async with venue.apart(venue.home):
            venue.expect("a file passes a cramped server", await gets(shared, content)(venue.home), True)
    finally:
        (gateway.disk / "ballast").unlink()


async def pages_as_files(venue: Terms, stage: Stage) -> None:
    await stage.open(ana := venue.guests[0])
    for kind in "text/html", "image/svg+xml", "application/xhtml+xml":
        _, shared = await share(stage, ana, b"<svg xmlns='http://www.w3.org/2000/svg'><script>1</script></svg>", kind)
        status, head, _ = await download(ana, shared)
        venue.expect("no file is served as a page", [status, "content-disposition: attachment" in head, "nosniff" in head], [200, True, True], head)


async def quota_of_files(venue: Terms, stage: Stage) -> None:
    """Each counts as 64 kB, and the count must outlast a power cut."""
    await stage.open(ana := await venue.newcomer(venue.home))
    taken = 0
    while taken < 1700 and (answer := await share(stage, ana, venue.dice.randbytes(20)))[0] == 200:
        taken += 1
    venue.expect("a badge's files end at 100 MB", [1520 <= taken <= 1640, answer[0], answer[1].get("errcode")], [True, *TOO_MUCH], taken)
    await venue.home.crash()
    await venue.home.start()
    await stage.say(ana)
    status, refusal = await share(stage, ana, b"one more")
    venue.expect("a badge's files end at 100 MB", [status, refusal.get("errcode")], TOO_MUCH, "after a power cut")


STORIES = [pages_as_files, damaged_file, cramped_gateway, largest_file, quota_of_files]
