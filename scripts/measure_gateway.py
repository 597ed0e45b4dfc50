"""The cases of scripts/measure that need more than the summary line of `wildgate bench`.

Usage: measure_gateway.py CASE. Each case runs the preset `hostile` on cores 0 to 3, unless it names another, and
prints one line. It needs only the standard library.
"""

import asyncio
import bisect
import json
import os
import re
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

BINARY = os.environ.get("WILDGATE_BINARY", "target/release/wildgate")
NETWORK_CORES = {0, 1, 2, 3}
ALL_CORES = os.sched_getaffinity(0)
RATE = 20_000

Summary = dict[str, object]


def format_cores(cores: set[int]) -> str:
    return ",".join(map(str, sorted(cores)))


def start_bench(*arguments: str) -> subprocess.Popen[bytes]:
    command = [BINARY, "bench", "--json", "--cores", format_cores(NETWORK_CORES), *arguments]
    return subprocess.Popen(["taskset", "-c", format_cores(ALL_CORES), *command], stdout=subprocess.PIPE)


def read_report(bench: subprocess.Popen[bytes]) -> Any:
    output = bench.communicate()[0]
    if not output:
        sys.exit(f"wildgate bench exited with {bench.returncode} and no report")
    return json.loads(output)


def summarize_report(report: Any) -> Summary:
    return {"result": "fail" if report["violations"] else "pass", "p99_ms": report["latency"]["p99_ms"] or "inf"}


@contextmanager
def start_network(*arguments: str) -> Iterator[tuple[str, Any]]:
    """Yields the data directory and the descriptor."""
    with tempfile.TemporaryDirectory() as parent:
        data_dir = f"{parent}/data"
        command = [BINARY, "up", "--detach", "--scenario", "hostile", "--data-dir", data_dir, *arguments]
        try:
            subprocess.run(["taskset", "-c", format_cores(NETWORK_CORES), *command], check=True, stdout=sys.stderr)
            yield data_dir, json.loads(Path(data_dir, "network.json").read_text())
        finally:
            subprocess.run([BINARY, "down", "--data-dir", data_dir], check=False, stdout=sys.stderr)


def read_gateway_mib(descriptor: Any) -> int:
    lines = Path(f"/proc/{descriptor['gateways'][0]['pid']}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) // 1024


@dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    @classmethod
    async def open_url(cls, url: str, index: int = 0) -> "Connection":
        """`index` selects one of several local addresses, which keeps the kernel's search for a port short."""
        address, source = urlsplit(url), (f"127.0.0.{1 + index % 16}", 0)
        return cls(*await asyncio.open_connection(address.hostname, address.port, local_addr=source))

    async def send_head(self, target: str, headers: str = "", body: bytes = b"") -> bytes:
        """Sends `METHOD PATH`, and returns the response's head. Any status but 2xx is an error."""
        head = f"{target} HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
        self.writer.write(head.encode() + body)
        response_head = await self.reader.readuntil(b"\r\n\r\n")
        if not response_head.startswith(b"HTTP/1.1 2"):
            raise RuntimeError(f"{target} returned {response_head!r}")
        return response_head

    async def send_request(self, target: str, headers: str = "", body: bytes = b"") -> bytes:
        length = re.search(rb"content-length: (\d+)", await self.send_head(target, headers, body), re.IGNORECASE)
        return await self.reader.readexactly(int(length[1]) if length else 0)


def measure_write_cpu() -> Summary:
    """The gateway's CPU time per single-record write."""
    duration = os.environ.get("DURATION", "60s")
    report = read_report(start_bench("--scenario", "hostile", "--workload", "single", "--duration", duration))
    return summarize_report(report) | {"gateway_us_per_write": round(report["gateway_cores"] * 1e6 / RATE, 1)}


def measure_retry_storm() -> Summary:
    """Single writes whose clients time out after 500 ms, through an outage of 3 s."""
    outage_end_s, duration_s = 8, 35
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write('preset = "hostile"\n[[faults]]\ntype = "pause"\nvalidators = { count = 40 }\n')
        scenario.write(f'at = "{outage_end_s - 3}s"\nduration = "3s"\n')
        scenario.flush()
        options = f"--workload single --request-timeout 500ms --window 1s --duration {duration_s}s"
        report = read_report(start_bench("--scenario", scenario.name, *options.split()))
    shares = [rate / RATE for rate in report["window_records_per_s"][outage_end_s:duration_s]]
    # The first second from which on the goodput is 95% of the rate, both at once and in the mean.
    recoveries = (index for index, share in enumerate(shares) if min(share, statistics.mean(shares[index:])) >= 0.95)
    # The first second from which on no window has a backlog.
    slow_indexes = (index for index, p99_ms in enumerate(report["window_p99_ms"]) if not p99_ms or p99_ms > 1_000)
    return summarize_report(report) | {
        "recovery_s": next(recoveries, "inf"),
        "backlog_s": max(slow_indexes, default=0) + 1 - outage_end_s,
        "last_10_s_share": round(statistics.mean(shares[-10:]), 2),
        "retries": report["retry_count"],
    }


def measure_chaos_memory() -> Summary:
    """The gateway's mean PSS in each eighth of a long run of `chaos`."""
    duration_s = int(os.environ.get("CHAOS_DURATION_S", "2400"))
    options = f"--scenario chaos --duration {duration_s}s --window {duration_s / 8}s"
    report = read_report(start_bench(*options.split()))
    means = [round(usage["gateways_mib"]) for usage in report["window_memory"]]
    growth = {"gateway_mib": ",".join(map(str, means)), "max_over_min": round(max(means[1:]) / min(means[1:]), 2)}
    return summarize_report(report) | growth


def measure_forced_draws() -> Summary:
    """200 concurrent calls that force a draw, each on its own key."""

    async def force_draw(descriptor: Any, index: int) -> None:
        connection = await Connection.open_url(descriptor["control_url"])
        headers = f"Authorization: Bearer {descriptor['control_token']}\r\nContent-Type: application/json\r\n"
        body = json.dumps({"key": f"table/{index}", "outcome": [1]}).encode()
        await connection.send_request("POST /v1/forced-draws", headers, body)
        connection.writer.close()

    async def force_draws(descriptor: Any) -> Summary:
        start_time = time.monotonic()
        await asyncio.gather(*(force_draw(descriptor, index) for index in range(200)))
        return {"result": "pass", "duration_s": round(time.monotonic() - start_time, 2)}

    with start_network("--allow-forced-draws") as (_, descriptor):
        return asyncio.run(force_draws(descriptor))


def measure_idle_connections() -> Summary:
    """The gateway's memory with 16,000 idle connections that each carried one write of 25 kB."""
    connection_count, concurrency = 16_000, 200
    body = json.dumps({"records": [{"kind": "bet", "data": "x" * 25_000}]}).encode()

    async def use_connection(url: str, index: int, limit: asyncio.Semaphore) -> Connection:
        async with limit:
            connection = await Connection.open_url(url, index)
            await connection.send_request("POST /v1/records", body=body)
            return connection

    async def hold_connections(descriptor: Any) -> Summary:
        url, limit = descriptor["gateway_url"], asyncio.Semaphore(concurrency)
        connections = await asyncio.gather(*(use_connection(url, index, limit) for index in range(connection_count)))
        await asyncio.sleep(10)
        gateway_mib = read_gateway_mib(descriptor)
        open_count = sum(not connection.reader.at_eof() for connection in connections)
        for connection in connections:
            connection.writer.transport.abort()
        result = "pass" if open_count == connection_count else "fail"
        return {"result": result, "open_connections": open_count, "gateway_mib": gateway_mib}

    with start_network() as (_, descriptor):
        return asyncio.run(hold_connections(descriptor))


@dataclass
class TableFollowers:
    """One filtered stream for each of the busiest tables of `bench`."""

    url: str
    positions_by_table: dict[int, list[int]]
    # The gateway's record count, and the time at which it was first seen.
    record_counts: list[int] = field(default_factory=list)
    count_times: list[float] = field(default_factory=list)
    # The time of each read from a stream, and how long ago its oldest event was saved.
    lags: list[tuple[float, float]] = field(default_factory=list)

    async def poll_record_count(self) -> None:
        connection = await Connection.open_url(self.url)
        while True:
            self.record_counts.append(json.loads(await connection.send_request("GET /v1/status"))["record_count"])
            self.count_times.append(time.monotonic())
            await asyncio.sleep(0.02)

    async def follow_table(self, table: int) -> None:
        connection, positions, pending = await Connection.open_url(self.url, table), self.positions_by_table[table], b""
        try:
            headers = f"Last-Event-ID: {positions[-1]}\r\n" if positions else ""
            await connection.send_head(f"GET /v1/records/stream?key=table/{table}", headers)
            while data := await connection.reader.read(1 << 20):
                events, _, pending = (pending + data).rpartition(b"\n\n")
                if new_positions := list(map(int, re.findall(rb"\nid: (\d+)\n", b"\n" + events))):
                    positions += new_positions
                    now, index = time.monotonic(), bisect.bisect_right(self.record_counts, new_positions[0])
                    self.lags.append((now, now - self.count_times[index] if index < len(self.count_times) else 0))
        finally:
            connection.writer.transport.abort()

    async def follow_tables(self, duration_s: float) -> None:
        streams = asyncio.gather(*map(self.follow_table, self.positions_by_table))
        with suppress(TimeoutError):
            await asyncio.wait_for(streams, duration_s)

    async def count_wrong_streams(self) -> int:
        """The streams that did not get exactly their table's records in the log."""
        connection, position = await Connection.open_url(self.url), 0
        expected: dict[int, list[int]] = {table: [] for table in self.positions_by_table}
        while page := json.loads(await connection.send_request(f"GET /v1/records?from={position}&limit=9999"))[
            "records"
        ]:
            position += len(page)
            for record in page:
                if table := re.fullmatch(r"table/(\d+)", record["key"]):
                    expected.get(int(table[1]), []).append(record["position"])
        return sum(positions != expected[table] for table, positions in self.positions_by_table.items())


def measure_stream_catch_up() -> Summary:
    """3,000 filtered streams that are disconnected for STREAM_GAP_S seconds under the default load."""
    stream_count, before_s, gap_s, after_s = 3_000, 8, int(os.environ.get("STREAM_GAP_S", "5")), 25

    async def interrupt_streams(data_dir: str, url: str) -> Summary:
        followers = TableFollowers(url, {table: [] for table in range(1, stream_count + 1)})
        poller = asyncio.create_task(followers.poll_record_count())
        bench = start_bench("--data-dir", data_dir, "--duration", f"{before_s + gap_s + after_s}s")
        await followers.follow_tables(before_s)
        await asyncio.sleep(gap_s)
        resume_time = time.monotonic()
        await followers.follow_tables(after_s + 3)
        poller.cancel()
        lags = [(read_time - resume_time, lag_s) for read_time, lag_s in followers.lags if read_time > resume_time]
        final_lags = [lag_s for time_s, lag_s in lags if time_s > after_s - 10]
        summary, wrong_count = summarize_report(read_report(bench)), await followers.count_wrong_streams()
        return (
            summary
            | ({"result": "fail"} if wrong_count else {})
            | {
                "catch_up_s": round(max((time_s for time_s, lag_s in lags if lag_s > 0.5), default=0), 2),
                "final_lag_p99_ms": round(statistics.quantiles(final_lags, n=100)[-1] * 1e3),
                "incomplete_streams": wrong_count,
            }
        )

    with start_network() as (data_dir, descriptor):
        return asyncio.run(interrupt_streams(data_dir, descriptor["gateway_url"]))


CASES: dict[str, Callable[[], Summary]] = {
    "write-cpu": measure_write_cpu,
    "retry-storm": measure_retry_storm,
    "stream-catch-up": measure_stream_catch_up,
    "forced-draws": measure_forced_draws,
    "idle-connections": measure_idle_connections,
    "chaos-memory": measure_chaos_memory,
}

if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in CASES:
        sys.exit(f"the arguments are {sys.argv[1:]}; expected one of {list(CASES)}")
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    os.sched_setaffinity(0, ALL_CORES - NETWORK_CORES)
    case_summary = CASES[sys.argv[1]]()
    print(*(f"{key}={value}" for key, value in case_summary.items()))
    sys.exit(case_summary["result"] != "pass")
