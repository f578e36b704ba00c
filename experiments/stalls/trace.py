#!/usr/bin/env python3
"""Runs scripts/scenario, and says what the replicas were waiting for in its worst seconds.

    experiments/stalls/trace.py FOLDER RESULT... -- scripts/scenario promise

The replicas' folders go under FOLDER. RESULT names a result of the scenario, such as "send" or
"merges-random-keys", and the run is ended once the last of them is there. It needs root, to see
which system call another process's thread is in, and Linux on amd64.
"""
import collections
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

CALLS = {17: "read", 18: "write", 46: "truncate", 74: "sync", 75: "sync", 77: "truncate", 3: "close",
         257: "open", 263: "remove", 264: "rename", 316: "rename"}
BY_NAME = (257, 263, 264, 316)  # their first argument is no open file
HTTP_PORT = (int(os.environ.get("PORTS", 61)) + 2) * 100
seconds: dict = collections.defaultdict(lambda: collections.defaultdict(float))


def read(path):
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ""


def most(at, name, value):
    second = seconds[int(at)]
    second[name] = max(second[name], value)


def threads(root):
    pids = [read(path).strip() for path in glob.glob(root + "/*/replica-*.pid")]
    return [task for pid in pids if pid for task in glob.glob(f"/proc/{pid}/task/*")]


def waits_for(task):
    """Names the call on a file that a thread is blocked in."""
    words = read(task + "/syscall").split()
    if len(words) < 2 or not words[0].isdigit() or int(words[0]) not in CALLS:
        return None
    call = int(words[0])
    if call in BY_NAME:
        return CALLS[call]
    try:
        name = os.path.basename(os.readlink(f"{task}/fd/{int(words[1], 16)}"))
    except OSError:
        return CALLS[call]
    kinds = {"log-draft": "zeros", "log-": "log", "state-seg": "state", "state-cat": "catalog"}
    return CALLS[call] + ":" + next((kind for start, kind in kinds.items() if name.startswith(start)), "folder")


def sample_calls(root):
    """Times calls by looking every few milliseconds. A thread that has run in between is in a new one."""
    since, tasks, listed, last = {}, [], 0, time.time()
    while True:
        now = time.time()
        most(now, "late", 1000 * (now - last))
        if now - listed > 1:
            tasks, listed = threads(root), now
        for task in tasks:
            call = waits_for(task)
            if call:
                state = call, read(task + "/schedstat")
                if since.get(task, (None,))[0] != state:
                    since[task] = state, now
                most(now, "in " + call, 1000 * (now - since[task][1]))
        last = now
        time.sleep(0.004)


def counters(root):
    disk = [int(n) for n in read(glob.glob("/sys/block/[vsn][dv]*/stat")[0]).split()]
    found = {"MB": disk[6] / 2048, "requests": disk[4], "stolen": int(read("/proc/stat").split()[8]) * 10}
    for task in threads(root):
        times, fields = read(task + "/schedstat").split(), read(task + "/stat").rpartition(")")[2].split()
        if times and fields and int(fields[16]) <= os.nice(0):
            found["busy", task], found["queued", task] = int(times[0]) / 1e6, int(times[1]) / 1e6
    for replica in range(5):
        try:
            page = urllib.request.urlopen(f"http://127.0.0.1:{HTTP_PORT + replica}/metrics", timeout=0.3).read().decode()
        except OSError:
            continue
        metrics = dict(line.rsplit(" ", 1) for line in page.splitlines() if line.startswith("tallyhouse_"))
        for name in "syncs", "sync_seconds", "state_written_bytes", "elections":
            found[name, replica] = float(metrics.get(f"tallyhouse_{name}_total", 0))
    return found


def sample_counters(root):
    before = {}
    while True:
        time.sleep(1 - time.time() % 1)
        at, after = time.time() - 0.5, counters(root)
        for key in before.keys() & after.keys():
            rise, name = max(after[key] - before[key], 0), key if isinstance(key, str) else key[0]
            if name in ("busy", "queued"):
                most(at, name, rise)
            else:
                seconds[int(at)][name] += rise
        before = after


def describe(span):
    """Sums up some seconds: means for the counters, and the longest of each kind of call."""
    span = [seconds[at] for at in span]
    def mean(name):
        return sum(s[name] for s in span) / len(span)
    longest = {name: max(s.get(name, 0) for s in span) for name in {name for s in span for name in s if name.startswith("in ")}}
    calls = " ".join(f"{name[3:]}={ms:.0f}" for name, ms in sorted(longest.items(), key=lambda c: -c[1])[:3] if ms)
    return (f"log {1000 * mean('sync_seconds') / max(mean('syncs'), 1):.1f} MB {mean('MB'):.0f}/{mean('state_written_bytes') / 2**20:.0f}/{mean('requests') / 1000:.0f}k "
            f"cpu {mean('busy'):.0f}/{mean('queued'):.0f} st {mean('stolen'):.0f}/{max(s['late'] for s in span):.0f} "
            f"el {mean('elections') * len(span):.0f} {calls}")


def report(name, path):
    merged = subprocess.run([os.environ.get("TALLYHOUSE", "bin/tallyhouse"), "bench", "merge", "--json", path], capture_output=True)
    r = json.loads(merged.stdout)
    start, line, whole = r["start_unix_ms"] / 1000, r["timeline"], r["overall"]
    parts = " ".join(f"{c['name'][:5]}={c['p99_ms']:.0f}({c['seconds']:.0f}s)" for c in r.get("conditions", []))
    print(f"{name}: p50 {whole['p50_ms']:.1f} p99 {whole['p99_ms']:.1f} median second {sorted(s['p99_ms'] for s in line)[len(line) // 2]:.1f}",
          f"failed {whole['failed']} generator {r['generator_lateness']['p99_ms']:.0f} {parts}")
    print(" all", describe(range(int(start) + 1, int(start) + len(line) - 1)))
    if r.get("marks"):
        print(" marks", *(f"{m['unix_ms'] / 1000 - start:.0f}" for m in r["marks"]))
    print(" p99", *(f"{max(s['p99_ms'] for s in line[i:i + 2]):.0f}" for i in range(0, len(line), 2)))
    for i in sorted(sorted(range(len(line)), key=lambda i: -line[i]["p99_ms"])[:int(os.environ.get("WORST", 4))]):
        print(f" @{i} {line[i]['p50_ms']:.0f}/{line[i]['p99_ms']:.0f}", describe(range(int(start + i), int(start + i) + 2)))


def main():
    split = sys.argv.index("--")
    root, results = tempfile.mkdtemp(dir=sys.argv[1]), sys.argv[2:split]
    def find(name):
        return glob.glob(f"{root}/*/{name}.gz")
    for sampler in sample_calls, sample_counters:
        threading.Thread(target=sampler, args=(root,), daemon=True).start()
    run = subprocess.Popen(sys.argv[split + 1:], env=dict(os.environ, TMPDIR=root), stdout=subprocess.DEVNULL, start_new_session=True)
    while run.poll() is None and not find(results[-1]):
        time.sleep(0.05)
    time.sleep(0.3)
    kept = {name: shutil.copy(path, root) for name in results for path in find(name)}
    if run.poll() is None:
        os.killpg(run.pid, signal.SIGKILL)
    for name, path in kept.items():
        report(name, path)
    time.sleep(1)
    shutil.rmtree(root, ignore_errors=True)


main()
