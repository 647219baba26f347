"""Where a backfill's time went, from the folders that `collect` wrote."""

import collections
import gzip
import itertools
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .layout import Layout

Entry = dict[str, Any]

BUSY = ("user", "nice", "system", "irq", "softirq")

# The steps that a node logs for a range. The time until each is spent on what it names.
STAGES = {"sealed": "fetching and sealing", "stored": "writing copies", "committed": "committing"}


def show(layout: Layout, out: Path) -> None:
    def read(host: str, name: str) -> list[Entry]:
        lines = (line for path in out.rglob(f"{host}/{name}.log.gz") for line in gzip.open(path, "rt"))  # noqa: SIM115
        entries = (json.loads(line) for line in lines if line.startswith("{"))
        return [entry | {"at": entry["at"] - start} for entry in entries]

    start = float(gzip.decompress(next(out.rglob("start.txt.gz")).read_bytes()))
    statuses = read(layout.client, "status")
    stored = next(it["at"] for it in statuses if it["stored_events"] and not it["ranges_left"])
    idle = (it["at"] for it in statuses if it["at"] > stored and not it["index_backlog"] and not _work(it))
    end = next(idle, statuses[-1]["at"])
    statuses = [it for it in statuses if it["at"] <= end]
    print("second, events stored, W, unindexed events, backlog, bytes that the archive lacks, leases")
    for it in statuses[:: max(1, len(statuses) // 40)]:
        figures = [
            it["stored_events"],
            (it["watermark"] or {}).get("block"),
            it["unindexed_events"],
            it["index_backlog"],
        ]
        print(f"{it['at']:5.0f}", *figures, it["archive"]["waiting_bytes"], _work(it), sep="\t")

    at_work = [len({node for task in _work(it) for node in it["leases"][task]}) for it in statuses]
    spans = (later["at"] - it["at"] for it, later in itertools.pairwise(statuses))
    few = sum(span for span, nodes in zip(spans, at_work, strict=False) if nodes < len(layout.nodes) / 2)
    print(f"\nunder half of the nodes held a lease for {few:.0f} of {end:.0f} s")

    finishes = collections.defaultdict[str, dict[str, float]](dict)
    for status in statuses:
        # Later ranges are the tip's.
        for task in _work(status).keys() - ({"range"} if status["at"] > stored else set()):
            finishes[task] |= dict.fromkeys(status["leases"][task], status["at"])
    print("\nwhen half of the nodes, 90% and the last had held their last lease")
    for task, times in finishes.items():
        last = sorted(times, key=times.__getitem__)[-3:]
        print(f"{task}: {_quantiles(times.values(), 0.5, 0.9, 1)} s, of {len(times)} nodes; the last were {last}")

    samples = {host: read(host, "samples") for host in [*layout.names(), *layout.buckets, *layout.sources]}
    ranges = _quantile(finishes["range"].values(), 0.9)
    for since, until in (0, ranges), (ranges, end):
        print(f"\nfrom second {since:.0f} to {until:.0f}")
        for role, hosts in itertools.groupby(samples, layout.role):
            _show_machines(role, [[it for it in samples[host] if since < it["at"] <= until] for host in hosts])
    _show_stages([it for it in read(host, "node") if it["at"] <= ranges] for host in layout.nodes)


def _work(status: Entry) -> dict[str, int]:
    leases = status["leases"].items()
    return {task: sum(holders.values()) for task, holders in leases if task not in ("tip", "copy", "archive")}


def _show_machines(role: str, machines: list[list[Entry]]) -> None:
    totals, busy = collections.defaultdict[str, float](float), []
    for samples in filter(None, machines):
        for name, count in (item for sample in samples for item in sample.items()):
            totals[name] += count
        computing = sum(sample.get(state, 0) for sample in samples for state in BUSY)
        rest = sum(sample.get(state, 0) for sample in samples for state in ("idle", "iowait", "steal"))
        busy.append(100 * computing / (computing + rest))
    if not busy:
        return
    held = sum(totals[state] for state in (*BUSY, "idle", "iowait", "steal"))
    levels = [sample for samples in machines for sample in samples]
    print(f"{role}: {held:.0f} core-seconds. Each machine's busy share: {_quantiles(busy, 0, 0.5, 1)}%.", end=" ")
    print(f"Least free disk {min(it['free'] for it in levels) / 1e9:.1f} GB,", end=" ")
    print(f"most memory {max(it['memory'] for it in levels) / 1e9:.1f} GB")
    names = sorted(totals.keys() - {"at", "free", "memory"}, key=lambda name: -totals[name])
    sizes = [name for name in names if name.startswith(("sent", "received", "disk read", "disk written"))]
    print("   ", ", ".join(f"{name} {totals[name] / 1e9:.0f} GB" for name in sizes if totals[name] > 1e9))
    shares = ((name, totals[name] / held) for name in names if name not in sizes)
    print("   ", ", ".join(f"{name} {share:.1%}" for name, share in shares if share > 0.003))


def _show_stages(logs: Iterable[list[Entry]]) -> None:
    times = collections.defaultdict[str, list[float]](list)
    for log in logs:
        reached: dict[int, float] = {}
        for entry in log:
            if entry["message"] == "leased":
                times["asking for a lease"].append(entry["ms"] / 1000)
                reached[entry["lease"]] = entry["at"]
            elif entry["message"] in STAGES and entry["lease"] in reached:
                times[STAGES[entry["message"]]].append(entry["at"] - reached[entry["lease"]])
                reached[entry["lease"]] = entry["at"]
    print("\nthe stages of a range: seconds in all, and the median, 90%, 99% and worst in ms")
    for stage, seconds in times.items():
        print(f"{stage}: {sum(seconds):.0f}; {_quantiles([1000 * it for it in seconds], 0.5, 0.9, 0.99, 1)}")


def _quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def _quantiles(values: Iterable[float], *shares: float) -> str:
    values = list(values)
    return ", ".join(f"{_quantile(values, share):.0f}" for share in shares)
