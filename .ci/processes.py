"""Shows where a job's processes stand. Without /proc it shows nothing."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

COMMAND_CHARACTERS = 160
MOST_WAITS = 6


def tree(leader: int) -> str:
    """The leader's descendants, and the members of its group whose parents have ended."""
    stats = {int(folder.name): stat for folder in Path("/proc").glob("[0-9]*") if (stat := _stat(folder))}
    parents = {pid: int(stat[1]) for pid, stat in stats.items()}
    group = {pid for pid, stat in stats.items() if int(stat[2]) == leader}

    def lines(pid: int, depth: int) -> Iterator[str]:
        yield "  " * depth + _describe(Path(f"/proc/{pid}"))
        for child in sorted(it for it, parent in parents.items() if parent == pid):
            yield from lines(child, depth + 1)

    return "".join(line + "\n" for pid in sorted(group) if parents[pid] not in group for line in lines(pid, 0))


def _describe(process: Path) -> str:
    """With how many of its threads are in each state and wait channel, the main thread's first."""
    threads = [process / "task" / process.name]
    with suppress(OSError):
        threads += [thread for thread in (process / "task").iterdir() if thread != threads[0]]
    waits = Counter(f"{stat[0]} {_read(thread / 'wchan')}" for thread in threads if (stat := _stat(thread)))
    shown = ", ".join(f"{count} {wait}" for wait, count in list(waits.items())[:MOST_WAITS])
    command = " ".join(_read(process / "cmdline").replace("\0", " ").split())
    return f"{process.name} [{shown}] {command[:COMMAND_CHARACTERS]}"


def _stat(folder: Path) -> list[str]:
    """From the state on. The parent and the group come next."""
    return _read(folder / "stat").rpartition(")")[2].split()


def _read(file: Path) -> str:
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""
