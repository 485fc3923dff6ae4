"""Stories of the `terms` part about commands that need no running node."""
import asyncio
import csv
import re
import shutil
from pathlib import Path

from life_stage import Stage
from rig import Node, sh
from signing import raw
from terms_venue import Terms

TICKETS = """name,email,role,status
Olga Lind,olga@a.example,,paid
Emile Roe,emile@a.example,organiser,paid
Zoë Unpaid,zoe@a.example,,pending
Cy Gone,cy@a.example,,cancelled
Di Gone,di@a.example,,refunded
Ed Gone,ed@a.example,,expired
Flo Gone,flo@a.example,,void
,nobody@a.example,,paid
"""
TALK = "<event id='{}'><date>2027-05-08T10:00:00+02:00</date><duration>00:45</duration><title>{}</title></event>"


async def make(venue: Terms, folder: Path, settings: str, tickets: bytes) -> tuple[dict[str, dict[str, str]], str]:
    """Gives the rows of badges.csv by their names, and what the command printed."""
    folder.mkdir(exist_ok=True)
    (folder / "venue.conf").write_text(settings)
    (folder / "tickets.csv").write_bytes(tickets)
    status, words = await venue.attempt("venue", "make", folder / "fest", folder / "venue.conf", folder / "tickets.csv")
    venue.expect("a venue is made", status, 0, words[-300:])
    with open(folder / "fest/badges.csv", encoding="utf-8-sig") as badges:
        return {row["name"]: row for row in csv.DictReader(badges)}, words


async def two_runs(venue: Terms, stage: Stage) -> None:
    folder, settings = venue.rig.work / stage.word(), "name = Fest\norganisers = olga@a.example\n"
    first, _ = await make(venue, folder, settings, TICKETS.encode("cp1252"))
    venue.expect("only good tickets get badges", sorted(first), ["", "Emile Roe", "Olga Lind", "Zoë Unpaid"])
    venue.expect("a list's column makes no organiser", [name for name, row in first.items() if row["role"] == "organiser"], ["Olga Lind"])
    signed = [raw(row["code"].split("harbor:badge/1/")[1].split("?")[0]) for row in first.values()] + [(folder / "fest/venue.events").read_bytes()]
    venue.expect("no badge has an email", [each for each in map(bytes.hex, signed) if b"a.example".hex() in each], [])
    second, _ = await make(venue, folder, settings, (TICKETS.replace("Emile Roe", "Émile ROE") + "Gil New,gil@a.example,,paid\n").encode())
    badges = {row["email"]: row["badge"] for row in second.values()}
    venue.expect("a second run keeps each badge", [badges.get(row["email"]) for row in first.values()], [row["badge"] for row in first.values()])
    sheet = (folder / "fest/badges-2.html").read_text()
    venue.expect("newcomers have their own sheet", ["Gil" in sheet, "Olga" in sheet], [True, False])
    events = (folder / "fest/venue.events").read_bytes()
    await make(venue, folder, settings, TICKETS.encode())
    venue.expect("a shorter list signs nothing", (folder / "fest/venue.events").read_bytes() == events, True)


async def renamed_talks(venue: Terms, stage: Stage) -> None:
    (folder := venue.rig.work / stage.word()).mkdir()
    rooms = []
    for title in "Talk", "Lecture":
        talks = "".join(TALK.format(number, f"{title} {number}") for number in range(1, 301))
        (folder / "schedule.xml").write_text(f"<schedule><day index='1' date='2027-05-08'><room name='Hall'>{talks}</room></day></schedule>")
        _, words = await make(venue, folder, "name = Fest\nprogramme = schedule.xml\nprogramme-rooms = talks\n", TICKETS.encode())
        rooms += re.findall(r"Fest: (\d+ rooms[^,]*),", words)
    venue.expect("a renamed talk keeps its room", rooms, ["301 rooms (301 new)", "301 rooms (0 new)"], words)


async def largest_venue(venue: Terms, stage: Stage) -> None:
    folder, began = venue.rig.work / stage.word(), venue.rig.now()
    badges, _ = await make(venue, folder, "name = Fest\n", "\n".join(["name,email", *(f"Person {i},p{i}@a.example" for i in range(30_000))]).encode())
    seconds = venue.rig.now() - began
    venue.expect("30,000 badges take under half a minute", [len({row["badge"] for row in badges.values()}), seconds < 30], [30_000, True], seconds)
    shutil.rmtree(folder)


async def wrong_options(venue: Terms, stage: Stage) -> None:
    venue.expect("a wrong option exits with 2", (await venue.attempt("home", "--no-such-option"))[0], 2)
    for rest, name in (":sesame@127.0.0.1/harbor", "password"), ("@127.0.0.1/harbor?sslcrl=list", "sslcrl"):
        status, words = await venue.attempt("home", "--data", venue.rig.work / stage.word(), "--badge", venue.home.badge, "--database", "postgresql://harbor" + rest)
        venue.expect("a database's URL is honoured or refused", [status in (1, 2), name in words, "sesame" in words], [True, True, False], words)


async def earlier_folders(venue: Terms, stage: Stage) -> None:
    """With `--earlier`: a lone phone of that release, in a venue of that release. None of its talk has left it."""
    async def earlier(*words: object) -> str:
        return str(await asyncio.to_thread(sh, [venue.options.earlier, *map(str, words)]))
    if not venue.options.earlier:
        return
    folder, backup = venue.rig.work / stage.word(), venue.rig.work / "earlier.zip"
    await earlier("venue", "init", folder)
    [badge] = [word for word in (await earlier("venue", "badge", folder, "Ana")).split() if word.endswith(".badge")]
    phone = Node(venue.rig, "earlier", "attendee", badge)
    phone.flags = ["--no-lan", "--import", folder / "venue.events"]
    await phone.start(venue.options.earlier)
    await stage.open(phone)
    said = [(await stage.say(phone))[0] for _ in range(50)]
    await earlier("backup", phone.data, backup)
    for is_restored in False, True:
        await phone.kill()
        if is_restored:
            shutil.rmtree(phone.data)
            await venue.command("a backup is restored", "restore", backup, phone.data)
        await phone.start()
        await stage.comes("an earlier folder or backup opens whole", stage.talk, [*said, (await stage.say(phone))[0]], phone)
    await phone.kill(gently=True)
    await venue.command("an earlier venue issues badges", "venue", "badge", folder, "Bob")


STORIES = [two_runs, earlier_folders, renamed_talks, wrong_options, largest_venue]
