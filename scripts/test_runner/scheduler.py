"""The queue: it starts the longest job that fits into a group of cores."""

import contextlib
import multiprocessing
import multiprocessing.connection
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

from jobs import Execution, Job

# The size of the reference machine. A job of this weight has a group to itself.
GROUP_CORE_COUNT = 4

Executor = Callable[[Job, Sequence[int]], Execution]


@dataclass
class CoreGroup:
    """Its jobs run on these cores only, and their weights add up to at most `capacity`."""

    cores: Sequence[int]
    capacity: float
    jobs: list[Job] = field(default_factory=list)

    def get_free_capacity(self) -> float:
        weights = [job.weight for job in self.jobs]
        return 0 if max(weights, default=0) >= GROUP_CORE_COUNT else self.capacity - sum(weights)


def split_cores(cores: Sequence[int]) -> list[CoreGroup]:
    group_count = max(1, len(cores) // GROUP_CORE_COUNT)
    bounds = [len(cores) * index // group_count for index in range(group_count + 1)]
    slices = [cores[bounds[index] : bounds[index + 1]] for index in range(group_count)]
    return [CoreGroup(group_cores, len(group_cores)) for group_cores in slices]


def assign_jobs(ready_jobs: Sequence[Job], groups: Sequence[CoreGroup]) -> Iterator[tuple[Job, CoreGroup]]:
    """Adds each job that fits to the fullest group, which leaves empty groups for the exclusive jobs."""
    capacities = [group.get_free_capacity() for group in groups]
    for job in ready_jobs:
        candidates = [
            index
            for index, group in enumerate(groups)
            if not group.jobs or (job.weight < GROUP_CORE_COUNT and job.weight <= capacities[index])
        ]
        if candidates:
            index = min(candidates, key=capacities.__getitem__)
            groups[index].jobs.append(job)
            capacities[index] = groups[index].get_free_capacity()
            yield job, groups[index]


def start_worker(execute: Executor, job: Job, cores: Sequence[int]) -> tuple[Connection, BaseProcess]:
    reader, writer = multiprocessing.Pipe(duplex=False)

    def send_execution() -> None:
        writer.send(execute(job, cores))

    worker = multiprocessing.get_context("fork").Process(target=send_execution)
    worker.start()
    writer.close()
    return reader, worker


def run_queue(jobs: Sequence[Job], groups: Sequence[CoreGroup], execute: Executor) -> Iterator[Execution]:
    """Yields each job's execution when it ends. A prerequisite that is not among `jobs` counts as passed."""
    pending = {job.name: job for job in sorted(jobs, key=lambda job: -job.expected_duration_s)}
    unpassed_names = set(pending)
    running: dict[Connection, tuple[Job, CoreGroup, BaseProcess]] = {}
    try:
        while True:
            ready_jobs = [job for job in pending.values() if unpassed_names.isdisjoint(job.prerequisites)]
            for job, group in assign_jobs(ready_jobs, groups):
                reader, worker = start_worker(execute, pending.pop(job.name), group.cores)
                running[reader] = job, group, worker
            if not running:
                break
            ended_readers = multiprocessing.connection.wait(list(running))
            for reader in [reader for reader in running if reader in ended_readers]:
                job, group, worker = running.pop(reader)
                try:
                    execution: Execution = reader.recv()
                except EOFError:
                    execution = Execution(job, "its worker process failed", "")
                reader.close()
                worker.join()
                group.jobs.remove(job)
                if not execution.error:
                    unpassed_names.remove(job.name)
                yield execution
    finally:
        for _, _, worker in running.values():
            worker.terminate()
        for reader in running:
            # A worker would block on a full pipe.
            with contextlib.suppress(EOFError):
                reader.recv_bytes()
    for job in pending.values():
        yield Execution(job, f"not run, because one of {job.prerequisites} failed", "")
