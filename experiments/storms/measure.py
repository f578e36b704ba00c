#!/usr/bin/env python3
"""Storms, loaders and floods against five replicas on a few cores (journal 62).

    measure.py STORE BENCH edges|replicas STEP...

STORE and BENCH are tallyhouse binaries. The steps run in turn on one cluster:

    peak          a closed loop
    capacity      the highest share of that peak which misses at most 1%; or capacity=RATE
    calm          80% of the capacity
    storm:MS      half the capacity, and 3 s of three times it; callers give up
                  after MS and retry twice. With storm:MS:declare they say so
    flood         that storm, beside another user that asks a tenth of the capacity
    pipe          sixteen redis-cli --pipe, at one process

REPLICAS, EDGES and GENERATOR are lists of cores. CONNECTIONS is 64; from 500 on,
requests are lone. PORT is the first of 50, and SERVE holds flags for the replicas.
"""
import json, os, subprocess, sys, tempfile, time

store, generator, via, *steps = sys.argv[1:]
env = os.environ.get
first, connections = int(env("PORT", 17000)), int(env("CONNECTIONS", 64))
shape = ["--connections", connections] + (["--tick", "500us"] if connections < 500 else [])
ports = lambda offset, n: range(first + offset, first + offset + n)
addresses = lambda offset, n: ",".join(f"127.0.0.1:{p}" for p in ports(offset, n))
door = (30, 2) if via == "edges" else (10, 5)
temporary = tempfile.TemporaryDirectory(dir=env("DATA"))
folder, servers, secret = temporary.name, [], "a-secret-of-enough-length"


def start(cores, *words, **options):
    return subprocess.Popen(["taskset", "-c", cores, *map(str, words)], text=True, **options)


def write(name, text):
    with open(f"{folder}/{name}", "w") as f:
        f.write(text)
    return f"{folder}/{name}"


users = login = lambda user="": []
if "flood" in steps:
    write("secret", secret)
    write("users", "users:\n" + "".join(f"- {{name: {u}, role: admin, secret_file: secret}}\n" for u in ("default", "other")))
    users = lambda: ["--users", f"{folder}/users"]
    login = lambda user="default": ["--user", user, "--secret-file", f"{folder}/secret"]
    os.environ["REDISCLI_AUTH"] = secret


def begin(*flags, user="default"):
    return start(env("GENERATOR", "6-9"), generator, "bench", "--quiet", "--json", "--addrs", addresses(*door), "--run-id", "x",
                 "--key-scale", env("SCALE", 0.02), *login(user), *flags, stdout=subprocess.PIPE)


def report(process):
    return json.loads(process.communicate()[0])


def send(*flags):
    return report(begin("--steps", "send", *flags))


def begin_storm(give_up, *flags):
    with open(os.path.dirname(os.path.abspath(__file__)) + "/../../workloads/burst.json") as f:
        spec = json.load(f)
    spec["phases"] = [{"seconds": s, "rate": share * capacity} for s, share in ((1, 0.5), (3, 3), (2, 0.5))]
    return begin("--steps", "send", "--workload", write("storm.json", json.dumps(spec)), *shape, "--warmup", "500ms",
                 "--threads", 5, "--give-up", f"{give_up}ms", "--retries", 2, *flags)


def describe_storm(r):
    seconds = r["timeline"]
    good = "/".join(f"{(s['requests'] - s['failed']) / capacity:.0%}" for s in seconds[1:4])
    prompt = sum(s["requests"] * (1 - s["miss_share"]) for s in seconds[1:4]) / 3 / capacity
    after = "/".join(f"{s['failed'] / max(s['requests'], 1):.1%}" for s in seconds[4:6])
    return f"good {good} (<20ms {prompt:.0%}) then failed {after} late {r['generator_lateness']['p99_ms']:.0f}ms"


def describe(r):
    o = r["overall"]
    return f"{o['rate'] / 1000:.0f}k p99 {o['p99_ms']:.0f} miss {o['miss_share']:.2%} failed {o['failed']}"


def pipe():
    text = "".join(f"*3\r\n$3\r\nSET\r\n$8\r\n#:{k % 2000:06}\r\n$1\r\n5\r\n" for k in range(40000))
    files = [open(write(f"pipe{i}", text.replace("#", "%x" % i))) for i in range(16)]
    began = time.time()
    loaders = [start(env("GENERATOR", "6-9"), "redis-cli", "-p", ports(*door)[0], "--pipe", stdin=f, stdout=subprocess.PIPE,
                     stderr=subprocess.DEVNULL) for f in files]
    errors = sum(int(p.communicate()[0].split("errors: ")[1].split(",")[0]) for p in loaders)
    return f"{errors} of 640000 refused, {time.time() - began:.1f}s"


def ready(port):
    return "role:voter" in subprocess.run(["redis-cli", "-p", str(port), "info"], capture_output=True, text=True).stdout


try:
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    for i in range(5):
        identity = ["--id", str(i), "--peers", addresses(0, 5), "--data", f"{folder}/{i}"]
        subprocess.run([store, "init", *identity], **quiet)
        servers.append(start(env("REPLICAS", "0-2"), store, "serve", *identity, "--listen", addresses(10 + i, 1),
                             "--http", addresses(20 + i, 1), *users(), *env("SERVE", "").split(), **quiet))
    for i in range(2 if via == "edges" else 0):
        servers.append(start(env("EDGES", "3-5"), store, "edge", "--replicas", addresses(10, 5), "--listen", addresses(30 + i, 1),
                             "--http", addresses(40 + i, 1), *users(), *login(), **quiet))
    while not all(map(ready, ports(10, 5))):
        time.sleep(0.1)
    time.sleep(0.6)
    report(begin("--steps", "load"))
    for step in steps:
        name, *arguments = step.replace("=", ":").split(":")
        if name == "peak":
            r = send("--depth", max(16384 // connections, 1) if connections < 500 else 1, "--connections", connections,
                     "--seconds", 2, "--warmup", "500ms")
            peak, result = r["overall"]["rate"], describe(r)
        elif name == "capacity" and arguments:
            capacity = result = int(arguments[0])
        elif name == "capacity":
            for share in (0.8, 0.65, 0.5, 0.4, 0.3):
                capacity = peak * share
                if (r := send("--rate", capacity, *shape, "--seconds", 1.5, "--warmup", "200ms"))["overall"]["miss_share"] <= 0.01:
                    break
            result = describe(r)
        elif name == "calm":
            result = describe(send("--rate", capacity * 0.8, *shape, "--seconds", 3))
        elif name == "storm":
            result = describe_storm(report(begin_storm(arguments[0], *["--declare"] * len(arguments[1:]))))
        elif name == "flood":
            other = begin("--steps", "send", "--rate", capacity / 10, "--connections", 16, "--seconds", 10, user="other")
            time.sleep(2)
            report(begin_storm(250))
            result = "the other user: " + describe(report(other))
        else:
            result = pipe()
        print(step, result, flush=True)
finally:
    for server in servers:
        server.kill()
        server.wait()
