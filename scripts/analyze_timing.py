"""Prints where a run's time went, as Markdown tables, from the logs of a network with one gateway.

    WILDGATE_LOG=debug wildgate bench --data-dir net --scenario hostile
    python3 scripts/analyze_timing.py net/logs

`crates/node/src/timing_log.rs` describes the lines. All nodes must share one clock, and none may restart.
"""

import re
import statistics
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

RECORD_PHASES = (
    "Waiting for the seal",
    "Sealing",
    "Waiting for the proposal",
    "First round of votes",
    "Waiting for the next proposal",
    "Second round of votes",
    "The leader's check, fsync and report",
    "The gateway's check and index",
)
VOTE_STATES = ("Computing", "Sending", "On disk", "Waiting for a core", "Waiting for the leader")
RECORDS_PER_SAMPLE = 50


class Step(NamedTuple):
    """In milliseconds."""

    time: float
    cpu: float
    run_delay: float


@dataclass
class Line:
    node: str
    kind: str
    view: tuple[int, ...]
    height: int
    count: int
    steps: dict[str, Step]
    previous_end: Step | None

    def get_time(self, step: str = "send") -> float:
        """Seals and receipts have no step `send`, so their end stands for it."""
        return self.steps.get(step, self.steps["end"]).time


Lines = dict[str, list[Line]]


def parse_lines(path: Path) -> Iterator[Line]:
    previous_end = None
    for match in re.finditer(r"timing (\w+) (\d+\.\d+) (\d+) (\d+) (.* end=\d+,\d+,\d+)\n", path.read_text()):
        fields = (field.split("=") for field in match[5].split())
        steps = {name: Step(*(int(value) / 1000 for value in values.split(","))) for name, values in fields}
        view = tuple(map(int, match[2].split(".")))
        yield Line(path.stem, match[1], view, int(match[3]), int(match[4]), steps, previous_end)
        previous_end = steps["end"]


def read_lines(directory: Path) -> Lines:
    """By kind, in the order of time."""
    lines: Lines = defaultdict(list)
    unsorted = (line for path in directory.glob("*.log") for line in parse_lines(path))
    for line in sorted(unsorted, key=Line.get_time):
        if "start" in line.steps:
            lines[line.kind].append(line)
    # Hostile validators also send proposals that nobody votes for.
    voted = {(line.view, line.height) for line in lines["vote"]}
    lines["proposal"] = [line for line in lines["proposal"] if (line.view, line.height) in voted]
    return lines


def read_behaviors(supervisor_log: str) -> dict[str, str]:
    matches = re.finditer(r"started: hostile \((.*?)\) on validators? ([\d, ]+)", supervisor_log)
    return {f"validator-{index.strip()}": match[1] for match in matches for index in match[2].split(",")}


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)]


def select_lines(lines: list[Line], start: float, end: float) -> list[Line]:
    return lines[bisect_left(lines, start, key=Line.get_time) : bisect_right(lines, end, key=Line.get_time)]


def print_table(header: Sequence[str], rows: Sequence[Sequence[str | float]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(cell if isinstance(cell, str) else f"{cell:.1f}" for cell in row), "|")
    print()


def list_batch_times(lines: Lines, seal: Line, receipts: Line) -> list[float]:
    """The end of each phase. One that a failed turn has left out takes no time."""
    start, end = seal.get_time("start"), receipts.get_time("end")
    proposals, reports = (select_lines(lines[kind], start, end) for kind in ("proposal", "progress"))
    own = [line for line in proposals if line.height == receipts.height][-1:]
    commit = [line for line in reports if line.height > receipts.height][:1]
    certificate = [line for line in reports if own and (line.view, line.height) == (own[0].view, own[0].height)]
    child = [line for line in proposals if commit and (line.view, line.height) == (commit[0].view, commit[0].height)]
    times = [group[0].get_time("start") if group else start for group in (own, certificate, child, commit)]
    report_time = commit[0].get_time() if commit else start
    return list(accumulate([start, seal.get_time("end"), *times, report_time, end], max))


def list_record_times(lines: Lines) -> Iterator[list[float]]:
    """For a sample of the records: the arrival, taken as uniform since the previous seal, and each phase's end."""
    seals = sorted(lines["seal"], key=lambda line: line.get_time("start"))
    receipt_totals = list(accumulate(line.count for line in lines["receipts"]))
    sealed_total = seals[0].count
    for previous, seal in pairwise(seals):
        sealed_total += seal.count
        if sealed_total > receipt_totals[-1]:
            return
        times = list_batch_times(lines, seal, lines["receipts"][bisect_left(receipt_totals, sealed_total)])
        sample_count, interval = round(seal.count / RECORDS_PER_SAMPLE), times[0] - previous.get_time("start")
        for index in range(sample_count):
            yield [times[0] - interval * (index + 0.5) / sample_count, *times]


def find_cause(lines: Lines, behaviors: dict[str, str], start: float, end: float) -> str:
    proposals, probes = (select_lines(lines[kind], start, end) for kind in ("proposal", "probe"))
    earlier = select_lines(lines["proposal"], 0, start)[-1:]
    views = sorted({line.view for line in earlier + proposals + probes})
    hostile = [behaviors[line.node] for line in proposals if line.node in behaviors]
    if len(views) > 1 and views[-1][1] > 0:
        return "A failed turn"
    if len(views) > 1:
        return "A change of epoch"
    if any("slow_leader" in names for names in hostile):
        return "A slow leader"
    if any(line.steps["end"].cpu - line.steps["start"].cpu > 1 for line in select_lines(lines["vote"], start, end)):
        return "Voters' signature checks"
    return "A probe" if probes else "None of these"


def print_records(lines: Lines, behaviors: dict[str, str]) -> None:
    records = sorted(list_record_times(lines), key=lambda times: times[-1] - times[0])
    typical, slowest = records[len(records) * 2 // 5 : len(records) * 3 // 5], records[len(records) * 99 // 100 :]
    rows: list[list[str | float]] = [
        [name, *(statistics.mean(times[index + 1] - times[index] for times in group) for group in (typical, slowest))]
        for index, name in enumerate(RECORD_PHASES)
    ]
    rows.append(["p50; p99", *(times[-1] - times[0] for times in (records[len(records) // 2], slowest[0]))])
    print_table(["Mean time in the gateway (ms)", "The middle fifth", "The slowest 1%"], rows)
    causes = Counter(find_cause(lines, behaviors, times[0], times[-1]) for times in slowest)
    shares: list[list[str | float]] = [[name, 100 * count / len(slowest)] for name, count in causes.most_common()]
    print_table(["The slowest 1% met", "%"], shares)


def split_vote_time(vote: Line, proposal_time: float) -> list[float]:
    """The time in each of `VOTE_STATES`."""
    start, send, end = (vote.steps[name] for name in ("start", "send", "end"))
    unread_time = max(start.time - proposal_time, 0)
    wakeup_delay = min(max(start.run_delay - (vote.previous_end or start).run_delay, 0), unread_time)
    run_delay = end.run_delay - start.run_delay
    disk_time = max(end.time - start.time - (end.cpu - start.cpu) - run_delay, 0)
    return [send.cpu - start.cpu, end.cpu - send.cpu, disk_time, wakeup_delay + run_delay, unread_time - wakeup_delay]


def print_rounds(lines: Lines, behaviors: dict[str, str]) -> None:
    """Only honest voters count, since hostile ones delay their votes on purpose."""
    proposals = {(line.view, line.height): line for line in reversed(lines["proposal"])}
    rounds: dict[tuple[tuple[int, ...], int], dict[str, list[float]]] = defaultdict(dict)
    for vote in lines["vote"]:
        if vote.node not in behaviors and (proposal := proposals.get((vote.view, vote.height))):
            rounds[vote.view, vote.height].setdefault(vote.node, split_vote_time(vote, proposal.get_time()))
    by_speed = [sorted(votes.values(), key=sum) for votes in rounds.values()]
    rows: list[list[str | float]] = []
    for name, fraction in (("Half", 0.5), ("90%", 0.9), ("The last", 1)):
        times = [get_quantile([sum(vote) for vote in votes], fraction) for votes in by_speed]
        rows.append([name, get_quantile(times, 0.5), get_quantile(times, 0.99)])
    print_table(["Honest voters that have voted (ms after the proposal)", "Median block", "p99 block"], rows)
    first = [vote for votes in by_speed for vote in votes[: len(votes) * 9 // 10]]
    last = [vote for votes in by_speed for vote in votes[len(votes) * 9 // 10 :]]
    rows = [
        [name, *(f"{statistics.mean(vote[index] for vote in group):.2f}" for group in (first, last))]
        for index, name in enumerate(VOTE_STATES)
    ]
    print_table(["Mean time of a vote (ms)", "The first 90%", "The last 10%"], rows)


def print_launch(lines: Lines, behaviors: dict[str, str], supervisor_log: str) -> None:
    launch_time = datetime.fromisoformat(supervisor_log.split()[0]).timestamp() * 1000
    votes = sorted(lines["vote"] + lines["proposal"], key=Line.get_time, reverse=True)
    first_votes = {line.node: line.get_time() - launch_time for line in votes}
    times = [time for node, time in first_votes.items() if node not in behaviors]
    row = [get_quantile(times, fraction) for fraction in (0.5, 0.9, 1)]
    print_table(["Launch (ms)", "Half", "90%", "The last"], [["An honest validator's first vote", *row]])


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    directory = Path(sys.argv[1])
    lines = read_lines(directory)
    if not lines["receipts"]:
        sys.exit(f"{directory} has no timing lines of receipts; run the network with WILDGATE_LOG=debug")
    supervisor_log = (directory / "supervisor.log").read_text()
    behaviors = read_behaviors(supervisor_log)
    print_records(lines, behaviors)
    print_rounds(lines, behaviors)
    print_launch(lines, behaviors, supervisor_log)


if __name__ == "__main__":
    main()
