#!/usr/bin/env python3
"""Storms against a cluster that is running (journal 75 and 76).

    storm.py bin/tallyhouse edge1:6380,edge2:6380 load peak capacity calm storm:20 storm:20:declare storm:250

The steps run in turn, and each prints a line:

    load          stores the keys; once for a cluster
    peak          a closed loop
    capacity      the highest share of that peak which misses at most 1%; or capacity=RATE
    ladder:R:R... those rates, for 2 s each and 12 s at most: the percentage that each misses
    connections=N from here on, so many connections
    calm          80% of the capacity
    storm:MS      half the capacity, then 3 s of three times it, then half again. Callers
                  give up after MS and retry twice. With storm:MS:declare they say so
    closed:C:D    after a pause, C connections that each keep D commands unanswered, for 2 s
    loader        40 deep pipelines, for 3 s

A storm prints what was answered in time in each of its seconds, as a share of the
capacity, and then the share of requests that failed in each second after it.

One machine may be too small to make a storm. Then run the same steps on several, with
capacity=RATE for all of them together, and --generator, --generators and --start-at.
Each prints the shares of its own part.
"""
import argparse
import json
import os
import subprocess
import tempfile
import time

WORKLOAD = os.path.dirname(os.path.abspath(__file__)) + "/../../workloads/burst.json"
# With --start-at, each step has this many seconds to itself.
STEP_SECONDS = 15


def add_options(parser):
    parser.add_argument("--connections", type=int, default=4000, help="under 500, they send in batches")
    parser.add_argument("--threads", type=int, default=6)
    parser.add_argument("--key-scale", default="0.02")
    parser.add_argument("--after", type=int, default=3, help="seconds to watch after a storm")
    parser.add_argument("--generator", type=int, default=0)
    parser.add_argument("--generators", type=int, default=1)
    parser.add_argument("--start-at", type=float, help="Unix time")
    parser.add_argument("--flags", default="", help="for bench, such as a login")


class Generator:
    def __init__(self, command, addresses, options):
        self.command, self.addresses, self.options = command, addresses, options
        self.flags, self.start_at = options.flags.split(), options.start_at
        self.connections(options.connections)

    def connections(self, count):
        self.options.connections = count = int(count)
        self.shape = ["--connections", count] + ["--tick", "500us"] * (count < 500)
        return count

    def begin(self, *flags, steps="send"):
        o = self.options
        words = [*self.command, "bench", "--quiet", "--json", "--addrs", self.addresses, "--run-id", "x", "--key-scale", o.key_scale,
                 "--threads", o.threads, "--generator", o.generator, "--generators", o.generators, "--steps", steps, *self.flags]
        if self.start_at:
            words += ["--start-at", f"{self.start_at:.3f}"]
        return subprocess.Popen(list(map(str, words + list(flags))), stdout=subprocess.PIPE)

    def send(self, *flags):
        return report(self.begin(*flags))

    def step(self, step):
        name, *arguments = step.replace("=", ":").split(":")
        result = getattr(self, name)(*arguments)
        if self.start_at and "=" not in step:
            self.start_at += STEP_SECONDS
        return result

    def load(self):
        report(self.begin(steps="load"))
        return "done"

    def peak(self):
        connections = self.options.connections
        r = self.send("--depth", max(16384 // connections, 1) if connections < 2000 else 1, "--connections", connections,
                      "--seconds", 2, "--warmup", "500ms")
        self.peak_rate = r["overall"]["rate"]
        return describe(r)

    def capacity(self, rate=None):
        if rate:
            self.rate = int(rate)
            return rate
        for share in 0.8, 0.65, 0.5, 0.4, 0.3, 0.2:
            self.rate = int(self.peak_rate * share)
            r = self.send("--rate", self.rate, *self.shape, "--seconds", 1.5, "--warmup", "300ms")
            if r["overall"]["miss_share"] <= 0.01:
                break
        return describe(r)

    def calm(self):
        return describe(self.send("--rate", self.rate * 0.8, *self.shape, "--seconds", 3, "--warmup", "300ms"))

    def closed(self, connections, depth):
        time.sleep(3)  # until the best rate is forgotten
        return describe(self.send("--depth", depth, "--connections", connections, "--seconds", 2, "--warmup", "0s"))

    def loader(self):
        return describe(self.send("--depth", 1024, "--connections", 40, "--seconds", 3, "--warmup", "500ms"))

    def phases(self, phases, *flags):
        """Each phase is a number of seconds and a rate."""
        with open(WORKLOAD) as f:
            spec = json.load(f)
        spec["phases"] = [{"seconds": seconds, "rate": rate} for seconds, rate in phases]
        with tempfile.NamedTemporaryFile("w", suffix=".json") as f:
            json.dump(spec, f)
            f.flush()
            return self.send("--workload", f.name, *self.shape, "--warmup", "500ms", *flags)

    def ladder(self, *rates):
        seconds = self.phases([(2, int(rate)) for rate in rates])["timeline"]
        return " ".join(f"{rate}: {s['miss_share']:.1%}" for rate, s in zip(rates, seconds[1::2]))

    def storm(self, give_up, declare=None):
        r = self.phases([(1, self.rate / 2), (3, self.rate * 3), (self.options.after, self.rate / 2)],
                        "--give-up", f"{give_up}ms", "--retries", 2, *["--declare"] * bool(declare))
        seconds, own = r["timeline"], self.rate / self.options.generators
        failed = [f"{100 * s['failed'] / max(s['requests'], 1):.1f}" for s in seconds]
        good = [f"{100 * (s['requests'] - s['failed']) / own:.0f}" for s in seconds[1:4]]
        return f"before {failed[0]}% good {'/'.join(good)}% after {'/'.join(failed[4:4 + self.options.after])}% {lateness(r)}"


def report(process):
    return json.loads(process.communicate()[0])


def lateness(r):
    """The generator's own part of the waits, at p99."""
    return f"own {r['generator_lateness']['p99_ms'] + r['generator_unread']['p99_ms']:.0f}ms"


def describe(r):
    o = r["overall"]
    return f"{o['rate'] / 1000:.0f}k p50 {o['p50_ms']:.1f} p99 {o['p99_ms']:.0f} miss {o['miss_share']:.2%} failed {o['failed']} {lateness(r)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("addresses")
    parser.add_argument("steps", nargs="+")
    add_options(parser)
    options = parser.parse_args()
    generator = Generator([options.binary], options.addresses, options)
    for step in options.steps:
        print(step, generator.step(step), flush=True)
