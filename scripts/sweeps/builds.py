"""Builds of Harbor to simulate with: of this tree, of another checkout, or of a commit."""

import hashlib
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Build:
    """A copy of the jars, so that a later build does not change what is being measured."""

    name: str
    folder: Path
    knows_the_congress: bool

    def lab(self, cores: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        # Before the lab had a jar of its own, it was in the nodes'.
        jar = min(self.folder.glob("*.jar"), key=lambda jar: jar.name != "harbor-lab.jar")
        java = ["java", f"@{self.folder}/simulator.options", f"-XX:ActiveProcessorCount={cores}", "-jar", jar]
        return subprocess.run([*java, "lab", *map(str, arguments)], capture_output=True, text=True, check=False)


def of_tree(tree: Path, name: str, out: Path) -> Build:
    subprocess.run([tree / "harbor", "--help"], check=True, stdout=subprocess.DEVNULL)  # builds it
    files = [tree / "scripts/simulator.options", *filter(Path.exists, (tree / f"cli/target/{jar}.jar" for jar in ("harbor", "harbor-lab")))]
    folder = out / "builds" / hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()[:12]
    if not folder.exists():
        draft = folder.with_suffix(".draft")
        draft.mkdir(parents=True, exist_ok=True)
        for file in files:
            shutil.copy(file, draft)
        draft.rename(folder)
    return Build(name, folder, (tree / "scripts/make-congress").exists())


def of(commit_or_tree: str, out: Path) -> Build:
    """Raises ValueError if it is neither."""
    if (Path(commit_or_tree) / "harbor").is_file():
        tree = Path(commit_or_tree).resolve()
        return of_tree(tree, tree.name, out)
    found = subprocess.run(["git", "-C", ROOT, "rev-parse", "-q", "--verify", "--short=8", commit_or_tree + "^{commit}"], capture_output=True, text=True, check=False)
    if found.returncode:
        raise ValueError(f"{commit_or_tree} is neither a commit nor a checkout of Harbor")
    commit = found.stdout.strip()
    tree = out / "commits" / commit
    if not tree.exists():
        draft = tree.with_suffix(".draft")
        draft.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", draft], input=subprocess.check_output(["git", "-C", ROOT, "archive", commit]), check=True)
        draft.rename(tree)
    return of_tree(tree, commit, out)
