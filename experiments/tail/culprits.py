"""Says what a stalled thread's core ran meanwhile: culprits.py OUT, after a run with PROFILE."""

import bisect
import collections
import subprocess
import sys
from typing import NamedTuple


class Sample(NamedTuple):
    at: float
    pid: str
    text: str


def describe(program: str, frames: list[str]) -> str:
    calls = [frame.split("/")[-1] for frame in frames]
    return program + ":" + "<".join(calls[:2] + calls[2:-2][-4:] + calls[2:][-2:])


def read_samples(path: str) -> dict[int, list[Sample]]:
    command = ["perf", "script", "-i", path, "-F", "comm,pid,cpu,time,ip,sym", "--no-inline"]
    cores: dict[int, list[Sample]] = collections.defaultdict(list)
    for block in subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip().split("\n\n"):
        head, *lines = block.strip().split("\n")
        program, pid, core, at = head.rsplit(maxsplit=3)
        frames = [line.split(maxsplit=1)[-1] for line in lines]
        cores[int(core.strip("[]"))].append(Sample(float(at.rstrip(":")), pid, describe(program, frames)))
    return cores


def main(folder: str) -> None:
    cores = read_samples(folder + "/perf.data")
    with open(folder + "/stalls") as stalls:
        for name, pid, core, pinned, cause, began, ended, offset in map(str.split, stalls):
            samples = cores[int(core)]
            first = bisect.bisect(samples, int(began) / 1e9, key=lambda sample: sample.at)
            end = bisect.bisect(samples, int(ended) / 1e9, key=lambda sample: sample.at)
            seen = collections.Counter(("own " if sample.pid == pid else "") + sample.text for sample in samples[first:end])
            length = (int(ended) - int(began)) / 1e6
            print(f"{name} @{int(offset) / 1e9:.3f} {length:.0f}{cause} #{core} pinned={pinned}", seen.most_common(2))


main(sys.argv[1])
