#!/usr/bin/env python3
"""Strikes five replicas under an open load through four edges, and says how much traffic each fault made late.

    experiments/peak-faults/run.py FAULT...

A fault is calm, freeze, slow, kill, stop, two, outage (of 40 s), wipe, settle (15 s of calm) or lag (two are slowed, and then a third is killed),
with ":c" if it strikes the coordinator. DEPTH closes the loop. RATE, SCALE, OWN_CORES, PORTS and TALLYHOUSE are as in
scripts/scenario. With events.patch it also says where the late requests waited. See journal/7601, 8301 and 8302.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

BINARY = os.environ.get("TALLYHOUSE", "bin/tallyhouse")
RATE = int(os.environ.get("RATE", "350000"))
PORTS = 100 * int(os.environ.get("PORTS", "61"))
FOLDER = tempfile.mkdtemp()
SECONDS = {"calm": 2, "freeze": 3, "slow": 2, "kill": 7, "stop": 7, "two": 9, "outage": 64, "lag": 14, "wipe": 20, "settle": 15}
running: dict[str, subprocess.Popen[bytes]] = {}
marks: list[tuple[float, str]] = []


def addresses(kind: int, count: int) -> list[str]:
    return [f"127.0.0.1:{PORTS + 10 * kind + i}" for i in range(count)]


PEERS, REPLICAS, EDGES = ",".join(addresses(0, 5)), ",".join(addresses(1, 5)), ",".join(addresses(3, 4))


def launch(name: str, *args: str) -> None:
    own = int(os.environ.get("OWN_CORES", "0"))
    cores = range(int(name[1]) * own, (int(name[1]) + 1) * own) if name[0] == "r" else range(5 * own, os.cpu_count() or 0)
    confined = ["taskset", "-c", ",".join(map(str, cores))] if own else []
    with open(f"{FOLDER}/{name}.log", "ab") as log:
        running[name] = subprocess.Popen([*confined, BINARY, *args], stdout=log, stderr=log)


def start(i: int) -> None:
    launch(f"r{i}", "serve", "--id", str(i), "--peers", PEERS, "--data", f"{FOLDER}/{i}", "--listen", addresses(1, 5)[i], "--http", addresses(2, 5)[i])


def says(i: int, line: bytes) -> bool:
    try:
        with socket.create_connection(("127.0.0.1", PORTS + 10 + i), timeout=0.5) as s:
            s.sendall(b"INFO\r\n")
            return b"\n" + line in s.recv(1 << 16)
    except OSError:
        return False


def await_voter(i: int) -> None:
    limit = time.time() + 30
    while not says(i, b"role:voter") and time.time() < limit:
        time.sleep(0.05)


def field(i: int, name: str) -> str:
    try:
        with socket.create_connection(("127.0.0.1", PORTS + 10 + i), timeout=0.5) as s:
            s.sendall(b"INFO\r\n")
            return s.recv(1 << 16).decode().partition(f"\n{name}:")[2].partition("\r")[0]
    except OSError:
        return ""


def follow_rejoin(i: int) -> None:
    """Prints, twice a second, the stage and the chunks or the thousands of commands done, and the cores used. PROFILE names a file for the history's profile."""
    steps: list[str] = []
    applied, ticks, profiling = 0, 0, None
    while not says(i, b"role:voter") and len(steps) < 80:
        time.sleep(0.5)
        stage, now = field(i, "catch_up_stage")[:1], int(field(i, "commands_applied") or applied)
        with open(f"/proc/{running[f'r{i}'].pid}/stat") as stat:
            used = sum(map(int, stat.read().split()[13:15]))
        steps.append(f"{stage}{field(i, 'catch_up_done') if stage == 's' else (now - applied) // 500}/{(used - ticks) / 50:.1f}")
        applied, ticks = now, used
        if now and not profiling and "PROFILE" in os.environ:
            profiling = subprocess.Popen(["curl", "-so", os.environ["PROFILE"], f"{addresses(2, 5)[i]}/debug/pprof/profile?seconds=2"])
    print(*steps)
    with open(f"{FOLDER}/r{i}.log", errors="replace") as log:
        lines = [line for line in log if re.search("msg=.?(starting|installed|read the|joined|brought)", line)]
    print(*(line[22:27] + re.sub(r"\w+=", "", line.partition("msg=")[2])[:70].strip() for line in lines[3:]), sep="; ")


def bench(*args: str) -> list[str]:
    return [BINARY, "bench", "--quiet", "--workload", "metered", "--key-scale", os.environ.get("SCALE", "0.1"), "--run-id", "1", *args]


def mark(label: str) -> None:
    marks.append((time.time(), label))
    with open(f"{FOLDER}/marks", "a") as file:
        print(marks[-1][0] - 0.02, f"{len(marks)}.{label}", file=file)


def strike(fault: str) -> None:
    kind, _, whom = fault.partition(":")
    ends = time.time() + SECONDS[kind]
    first = (next((i for i in range(5) if says(i, b"coordinator:1")), 0) + (whom != "c")) % 5
    victims = [first, (first + 1) % 5] if kind == "two" else [first]
    process = running[f"r{first}"]
    mark(f"{fault}{first}")
    if kind == "freeze":
        process.send_signal(signal.SIGSTOP)
        time.sleep(1.1)
        mark("thaw")
        process.send_signal(signal.SIGCONT)
    elif kind == "slow":
        for _ in range(30):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.01)
    elif kind == "lag":
        while time.time() < ends - 2:
            for sent, seconds in (signal.SIGSTOP, 0.004), (signal.SIGCONT, 0.006):
                for i in (first + 1) % 5, (first + 2) % 5:
                    running[f"r{i}"].send_signal(sent)
                time.sleep(seconds)
        mark("kill")
        process.kill()
    elif kind == "wipe":
        process.kill()
        process.wait()
        os.rename(f"{FOLDER}/{first}", f"{FOLDER}/wiped{len(marks)}")
        start(first)
        mark("start")
        follow_rejoin(first)
        marks.append((time.time(), "voter"))
    elif kind not in ("calm", "settle"):
        for i in victims:
            running[f"r{i}"].send_signal(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        time.sleep(40 if kind == "outage" else 1.1)
        if kind == "two":
            mark("down")
            time.sleep(1.1)
        for i in victims:
            running[f"r{i}"].wait()
            start(i)
        mark("start")
        for i in victims:
            await_voter(i)
        marks.append((time.time(), "voter"))
    time.sleep(max(0.5, ends - time.time()))


@dataclass
class Event:
    at: float
    process: str
    kind: str
    words: list[str]


def read_events() -> list[Event]:
    events = []
    for name in running:
        with open(f"{FOLDER}/{name}.log", errors="replace") as log:
            events += [Event(float(w[1]), name, w[2], w[3:]) for w in map(str.split, log) if len(w) > 3 and w[0] == "EV"]
    return sorted(events, key=lambda e: e.at)


def explain(burst: list[Event], events: list[Event]) -> str:
    """A late event is dated by its arrival, and has a count, a wait, the part of that in the edge's queue, a replica, and its copies."""
    count = sum(int(e.words[0]) for e in burst)
    began, longest = burst[0].at, max(float(e.words[1]) for e in burst)
    at, label = max((m for m in marks if m[0] < began + 0.03), default=(began, "before"))
    near = [e for e in events if began - 0.002 < e.at < burst[-1].at + longest / 1000]

    def share(parts: list[Event]) -> int:
        return 9 * sum(int(e.words[0]) for e in parts) // count

    def each(kind: str, prefix: str = "r") -> str:
        most = [max((float(e.words[0]) for e in near if (e.kind, e.process) == (kind, f"{prefix}{i}")), default=0) for i in range(5)]
        return f" {prefix.strip('r')}{kind}" + ",".join(f"{m:.0f}".lstrip("0") for m in most) if any(most) else ""

    def first(kind: str) -> str:
        found = [e for e in near if e.kind == kind]
        return f" {kind}{(found[0].at - began) * 1000:.0f}{found[0].words[0]}" + (f"*{len(found)}" if kind == "W" and found[1:] else "") if found else ""

    links = "".join(str(share([e for e in burst if e.words[3] == str(i)])) for i in range(5))
    queued, copied = share([e for e in burst if float(e.words[2]) > 5]), share([e for e in burst if e.words[4] != "1"])
    gaps = sorted(float(e.words[0]) for e in near if e.kind == "G")
    line = f"{label}{(began - at) * 1000:+.0f} {count * 1000 / RATE:.0f}/{(burst[-1].at - began) * 1000:.0f} max{longest:.0f} at{links} q{queued}c{copied}"
    causes = Counter(e.words[1] for e in near if e.kind == "S" and e.words[1:])
    line += "".join(f" {cause}" for cause, _ in causes.most_common(2))
    return line + (f" G{gaps[len(gaps) // 2]:.0f}" if gaps else "") + first("L") + first("W") + first("F") + each("S") + each("D") + each("X") + each("S", "e")


def report(result: str, began: float) -> None:
    figures = json.loads(subprocess.run([BINARY, "bench", "merge", "--json", result], capture_output=True, check=False).stdout)
    events = [e for e in read_events() if began < e.at < began + figures["overall"]["seconds"] - 0.3]
    bursts: list[list[Event]] = []
    for e in events:
        if e.kind == "late":
            if not bursts or e.at - bursts[-1][-1].at > 0.05:
                bursts.append([])
            bursts[-1].append(e)
    worst = sorted(bursts, key=lambda b: -sum(int(e.words[0]) for e in b))[: int(os.environ.get("BURSTS", "14"))]
    for burst in sorted(worst, key=lambda b: b[0].at):
        print(explain(burst, events)[:125])
    print(*(f"{a['label'].partition('.')[2]}={a['missed'][0] * 1000 / RATE:.0f}" for a in figures.get("aftermaths", [])))
    joins = [f"{b[0] - a[0]:.1f}" for a, b in pairwise(marks) if b[1] == "voter"]
    whole = figures["overall"]
    if any(f.startswith(("outage", "lag", "wipe")) for f in sys.argv[1:]):
        print("p99", *(f"{s['p99_ms']:.0f}" for s in figures["timeline"]), "rate", *(f"{s['rate'] / 1000:.0f}" for s in figures["timeline"][:16]))
        print("longest silence", figures["longest_gap_ms"], "at", figures["longest_gap_at"])
    stalls = Counter(e.words[1] for e in events if e.kind == "S" and e.process[0] == "r" and e.words[1:])
    print("stalls", *(f"{cause}={count}" for cause, count in stalls.most_common()))
    print(f"p50 {whole['p50_ms']:.1f} usual p99 {whole['usual_p99_ms']:.1f} late {whole['miss_share'] * whole['seconds'] * 1000:.0f} ms",
          f"worst {100 * figures['worst_miss_share']:.2f}% failed {whole['failed']} wrong {figures['wrong']}",
          f"sender {figures['generator_lateness']['p999_ms']:.0f} elections {sum(e.kind == 'W' for e in events)} joins", *joins)


def main() -> None:
    for i in range(5):
        subprocess.run([BINARY, "init", "--id", str(i), "--peers", PEERS, "--data", f"{FOLDER}/{i}"], stdout=subprocess.DEVNULL, check=True)
        start(i)
    for i in range(4):
        launch(f"e{i}", "edge", "--replicas", REPLICAS, "--listen", addresses(3, 4)[i], "--http", addresses(4, 4)[i])
    for i in range(5):
        await_voter(i)
    subprocess.run(bench("--addrs", REPLICAS, "--steps", "load"), stdout=subprocess.DEVNULL, check=True)
    seconds, began, result = sum(SECONDS[f.partition(":")[0]] for f in sys.argv[1:]) + 1, int(time.time()) + 4, f"{FOLDER}/send.gz"
    mark("begin")
    shape = ["--depth", os.environ["DEPTH"]] if "DEPTH" in os.environ else ["--rate", str(RATE), "--tick", "500us"]
    launch("load", *bench("--addrs", EDGES, "--steps", "send", *shape, "--connections", "64", "--warmup", "2s",
                          "--start-at", str(began), "--seconds", str(seconds), "--marks", f"{FOLDER}/marks", "--out", result)[1:])
    time.sleep(began + 0.5 - time.time())
    for fault in sys.argv[1:]:
        if time.time() < began + seconds - 1:
            strike(fault)
    running["load"].wait()
    report(result, began)


try:
    main()
finally:
    for child in running.values():
        child.kill()
        child.wait()
    if os.environ.get("OUT"):
        shutil.copytree(FOLDER, os.environ["OUT"], ignore=shutil.ignore_patterns("[0-4]", "wiped*"), dirs_exist_ok=True)
    shutil.rmtree(FOLDER)
