"""A PostgreSQL server on the rig's internet, and the two home servers that share it."""
import asyncio
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from clients import NoAnswer
from rig import Node, sh

ADDRESS = "10.78.200.1"


class Postgres:
    def __init__(self) -> None:
        self.tools = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.folder = Path(tempfile.mkdtemp(prefix="harbor-postgres-"))
        self.database = "postgres"
        shutil.chown(self.folder, "postgres")

    async def create(self) -> None:
        sh(f"ip addr add {ADDRESS}/16 dev internet && ip link set dev internet address 02:00:00:00:00:01")
        await self.run("initdb", "-D", self.folder, "-U", "harbor", "-A", "trust", "-E", "UTF8", "--no-sync")
        (self.folder / "pg_hba.conf").write_text("host all all 10.78.0.0/16 trust\n")
        await self.start()

    async def run(self, tool: str, *words: str | Path) -> None:
        await asyncio.to_thread(subprocess.run, [self.tools / tool, *words], user="postgres", cwd="/", check=True, capture_output=True)

    async def start(self) -> None:
        await self.run("pg_ctl", "-D", self.folder, "-l", self.folder / "log", "-w", "start",
                       "-o", f"-c listen_addresses={ADDRESS} -c unix_socket_directories=''")

    async def crash(self) -> None:
        await self.run("pg_ctl", "-D", self.folder, "-m", "immediate", "-w", "stop")

    async def dump(self, name: str) -> None:
        await self.run("pg_dump", "--format=custom", f"--file={self.folder / name}", self.url)

    async def restore(self, name: str) -> None:
        """Into a new database, which `url` names from then on."""
        await self.run("createdb", f"--maintenance-db={self.url}", "--template=template0", name)
        self.database = name
        await self.run("pg_restore", "--single-transaction", "--no-owner", f"--dbname={self.url}", self.folder / name)

    @property
    def url(self) -> str:
        return f"postgresql://harbor@{ADDRESS}/{self.database}"


class Balancer:
    """To its clients it is one host. It gives each request to whichever of two servers does not stand by."""

    def __init__(self, first: Node, second: Node) -> None:
        self.first = first
        self.nodes = [first, second]
        self.name = first.name

    @property
    def up(self) -> bool:
        return any(node.up for node in self.nodes)

    @property
    def password(self) -> str | None:
        return self.first.password

    @property
    def disk_life(self) -> int:
        return self.first.disk_life

    async def http(self, *request: Any) -> tuple[int, Any]:
        for node in [node for node in self.nodes if node.up and not node.paused]:
            status, answer = await node.http(*request)
            if status != 503 or answer.get("errcode") != "CHAT.HARBOR_STANDBY":
                return status, answer
        raise NoAnswer("no server holds the lease")
