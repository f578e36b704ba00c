#!/usr/bin/env python3
"""Checks the promises about scripts and deadlines that test/faults leaves out.

usage: check.py BINARY SEED SECONDS [REPLICAS]

It starts a cluster with two edges, and records what clients send and get back. For the
first third of the time replicas are frozen, or a minority killed. Then any number are,
edges too, and disks are wiped. In the end everything is killed, started and read.
`tallyhouse bench --record` runs beside it, and `tallyhouse check` judges that record.

Each write also adds 1 to a counter of its own, its mark, which tells whether it ran.
A failed run keeps its folder.
"""
import collections
import itertools
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BINARY, SEED, SECONDS = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
REPLICAS = int(sys.argv[4]) if len(sys.argv) > 4 else 5
ACCOUNTS, OPENING = [f"account:{i}" for i in range(6)], 10**6
REFUSALS = ("TRYAGAIN", "LOADING", "CLUSTERDOWN")
RAN, DID_NOT, MAYBE = "ran", "did not run", "may have run"
folder = tempfile.mkdtemp(prefix=f"outside-{SEED}-")
record: list = []
broken: list[str] = []
ids, stop = itertools.count(1), threading.Event()


class Error(str):
    pass


LOST = Error("UNKNOWN the connection broke")


class Client:
    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=10)
        self.file = self.socket.makefile("rb")

    def close(self):
        self.file.close()
        self.socket.close()

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError
        kind, rest = line[:1], line[1:-2].decode()
        if kind in b"$*" and rest == "-1":
            return None
        if kind == b"$":
            data = self.file.read(int(rest) + 2)
            if len(data) < int(rest) + 2:
                raise ConnectionError
            return data[:-2].decode()
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        return {b":": int, b"-": Error, b"+": str}[kind](rest)

    def send(self, *commands):
        """Returns a reply for each command, with LOST for those that never came."""
        words = [[str(word) for word in command] for command in commands]
        data = "".join(f"*{len(c)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in c) for c in words)
        replies = []
        try:
            self.socket.sendall(data.encode())
            while len(replies) < len(commands):
                replies.append(self.read())
        except OSError:
            self.close()
        return replies + [LOST] * (len(commands) - len(replies))


def outcome(reply):
    if not isinstance(reply, Error):
        return RAN
    if not reply.startswith(REFUSALS + ("UNKNOWN",)):
        broken.append(f"an undeserved error: {reply}")
    return MAYBE if reply.startswith("UNKNOWN") else DID_NOT


def note(kind, began, reply, fate, **more):
    record.append(dict(kind=kind, call=began, done=time.monotonic(), reply=reply, fate=fate, **more))


def draw_transfer(r):
    return (*r.sample(ACCOUNTS, 2), r.randint(1, 99), f"mark:{next(ids)}", time.monotonic())


MOVE = """redis.call('SET', KEYS[1], redis.call('GET', KEYS[1]) - ARGV[1])
redis.call('SET', KEYS[2], redis.call('GET', KEYS[2]) + ARGV[1]) redis.call('INCR', KEYS[3]) """


def script(c, r):
    a, b, n, mark, began = draw_transfer(r)
    reply, = c.send(["EVAL", MOVE + "return 1", 3, a, b, mark, n])
    note("script", began, reply, outcome(reply), mark=mark, move=(a, b, n))


def failing_script(c, r):
    """A script that passes a limit writes nothing. After an ordinary error its writes stay."""
    a, b, n, mark, began = draw_transfer(r)
    ending, fate = r.choice([("redis.call('GET', 'undeclared')", DID_NOT), ("while true do end", DID_NOT), ("error('x')", RAN)])
    reply, = c.send(["EVAL", MOVE + ending, 3, a, b, mark, n])
    if fate == RAN and not reply.startswith("ERR"):
        fate = outcome(reply)
    note("failing script", began, reply, fate, mark=mark, move=(a, b, n))


def transaction(c, r):
    a, b, n, mark, began = draw_transfer(r)
    reply = c.send(["MULTI"], ["DECRBY", a, n], ["INCRBY", b, n], ["INCR", mark], ["EXEC"])[-1]
    note("MULTI", began, reply, outcome(reply), mark=mark, move=(a, b, n))


def watch(c, r):
    a, b, n, mark, began = draw_transfer(r)
    seen = c.send(["WATCH", a, b], ["GET", a], ["GET", b])
    if any([outcome(reply) != RAN for reply in seen]):
        return c.send(["UNWATCH"])
    reply = c.send(["MULTI"], ["SET", a, int(seen[1]) - n], ["SET", b, int(seen[2]) + n], ["INCR", mark], ["EXEC"])[-1]
    note("WATCH", began, reply, DID_NOT if reply is None else outcome(reply), mark=mark, move=(a, b, n))


def audit(c, r):
    began = time.monotonic()
    reply, = c.send(r.choice([["MGET", *ACCOUNTS], ["EVAL_RO", "return redis.call('MGET', unpack(KEYS))", len(ACCOUNTS), *ACCOUNTS]]))
    note("audit", began, reply, outcome(reply))
    if not isinstance(reply, Error) and sum(map(int, reply)) != OPENING * len(ACCOUNTS):
        broken.append(f"a read saw part of a transfer: {reply}")


def ticket(c, r):
    """Draws the next number from a hash, a sorted set or a string."""
    key, command = r.choice([("h", ["HINCRBY", "ticket:h", "f", 1]), ("z", ["ZINCRBY", "ticket:z", 1, "m"]), ("s", ["INCRBYFLOAT", "ticket:s", 1])])
    began = time.monotonic()
    reply, = c.send(command)
    note("ticket", began, reply, outcome(reply), key=key)


def queue(c, r):
    began, item = time.monotonic(), str(next(ids))
    command = r.choice([["RPUSH", "queue", item], ["LPOP", "queue"], ["LPOP", "queue"]])
    reply, = c.send(command)
    note(command[0], began, reply, outcome(reply), item=item)


def flush(c, r):
    """FLUSHDB misses no key that was acknowledged before it. The marks in database 0 show that it takes no others."""
    began, key = time.monotonic(), f"doomed:{next(ids)}"
    replies = [c.send(command)[0] for command in (["SELECT", 5], ["SET", key, "text"], ["FLUSHDB"], ["GET", key], ["SELECT", 0])]
    if all([outcome(reply) == RAN for reply in replies]):
        note("FLUSHDB", began, replies, RAN)
        if replies[3] is not None:
            broken.append(f"FLUSHDB missed {key}")
    time.sleep(0.3)


def pipeline(c, kind, deadline, depth):
    began, key = time.monotonic(), f"sum:{next(ids)}"
    replies = c.send(["TH.DEADLINE", deadline], *[["TH.ADD", key, 1]] * depth, ["TH.DEADLINE", 0])[1:-1]
    overloaded = sum(isinstance(reply, Error) and reply.startswith("TRYAGAIN") for reply in replies)
    note(kind, began, None, None, key=key, fates=collections.Counter(map(outcome, replies)), overloaded=overloaded)


def hurried(c, r):
    pipeline(c, "pipeline with a deadline", r.choice([1, 2, 5, 20, 250]), r.choice([10, 300, 3000]))
    time.sleep(0.05)


def hurried_transaction(c, r):
    c.send(["TH.DEADLINE", r.choice([1, 2, 5])])
    r.choice([transaction, script])(c, r)
    c.send(["TH.DEADLINE", 0])


def loader(c, r):
    pipeline(c, "loader", 0, 5000)
    time.sleep(0.2)


def work(acts, ports, r):
    while not stop.is_set():
        try:
            c = Client(r.choice(ports))
        except OSError:
            time.sleep(0.05)
            continue
        for _ in range(30):
            if c.socket.fileno() >= 0 and not stop.is_set():
                r.choice(acts)(c, r)
                time.sleep(0.005)
        c.close()


class Process:
    def __init__(self, name, port, *args):
        self.name, self.port, self.args, self.child = name, port, [*args, "--listen", f"127.0.0.1:{port}", "--http", address(free_port())], None

    def start(self):
        with open(f"{folder}/{self.name}.log", "a") as log:
            self.child = subprocess.Popen([BINARY, *self.args], stdout=log, stderr=log)

    def kill(self):
        if self.child.poll() is not None:
            broken.append(f"{self.name} exited by itself")
        self.child.kill()
        self.child.wait()

    def await_answer(self):
        for _ in range(300):
            try:
                if not isinstance(Client(self.port).send(["INCR", "probe"])[0], Error):
                    return
            except OSError:
                pass
            time.sleep(0.1)
        raise TimeoutError(f"{self.name} does not answer")


def address(port):
    return f"127.0.0.1:{port}"


def free_port(candidates=iter(random.sample(range(10000, 30000), 1000))):
    """These are below the ports that the kernel gives to clients, so they stay free during a restart."""
    for port in candidates:
        with socket.socket() as s:
            if s.connect_ex(("127.0.0.1", port)):
                return port


def strike(r, mild):
    what = r.choice(["freeze", "freeze", "kill"] if mild else ["freeze", "kill", "kill", "kill an edge", "wipe"])
    most = REPLICAS // 2 if what == "wipe" or mild and what == "kill" else REPLICAS
    victims = [r.choice(edges)] if what == "kill an edge" else r.sample(replicas, r.randint(1, most))
    note("fault", time.monotonic(), None, None, what=what, victims=[p.name for p in victims])
    for p in victims:
        p.child.send_signal(signal.SIGSTOP) if what == "freeze" else p.kill()
        if what == "wipe":
            shutil.rmtree(f"{folder}/{p.name}")
    time.sleep(r.choice([0.005, 0.05, 0.3]))
    for p in victims:
        p.child.send_signal(signal.SIGCONT) if what == "freeze" else p.start()
    for p in replicas + edges:
        p.await_answer()
    time.sleep(r.uniform(0.1, 0.6))


def read_all(c, commands):
    replies = [reply for i in range(0, len(commands), 400) for reply in c.send(*commands[i:i + 400])]
    if failures := [reply for reply in replies if isinstance(reply, Error)]:
        raise RuntimeError(f"the last reads failed: {failures[0]}")
    return replies


def of_kind(*kinds):
    return [op for op in record if op["kind"] in kinds]


def judge_transfers(c):
    ops, balances = [op for op in record if "mark" in op], dict.fromkeys(ACCOUNTS, OPENING)
    for op, mark in zip(ops, read_all(c, [["GET", op["mark"]] for op in ops])):
        if mark not in {RAN: ["1"], DID_NOT: [None], MAYBE: ["1", None]}[op["fate"]]:
            broken.append(f"its mark is {mark}: {op}")
        if mark:
            a, b, n = op["move"]
            balances[a], balances[b] = balances[a] - n, balances[b] + n
    if (found := [int(n) for n in read_all(c, [["GET", a] for a in ACCOUNTS])]) != list(balances.values()):
        broken.append(f"the balances are {found}, and should be {balances}")


def judge_tickets(c):
    for key, last in zip("hzs", read_all(c, [["HGET", "ticket:h", "f"], ["ZSCORE", "ticket:z", "m"], ["GET", "ticket:s"]])):
        ops = [op for op in of_kind("ticket") if op["key"] == key]
        ran = sorted((op for op in ops if op["fate"] == RAN), key=lambda op: int(op["reply"]))
        latest_call = 0
        for op in ran:
            if op["done"] < latest_call:
                broken.append(f"a lower ticket was asked for after this one was drawn: {op}")
            latest_call = max(latest_call, op["call"])
        numbers = {int(op["reply"]) for op in ran}
        if len(numbers) < len(ran) or not max(numbers) <= int(last) <= sum(op["fate"] != DID_NOT for op in ops):
            broken.append(f"ticket {key} ends at {last}, after {len(ran)} draws of {len(numbers)} numbers")


def judge_queue(c):
    out = [op["reply"] for op in of_kind("LPOP") if op["fate"] == RAN and op["reply"]] + read_all(c, [["LRANGE", "queue", 0, -1]])[0]
    pushed = {fate: {op["item"] for op in of_kind("RPUSH") if op["fate"] == fate} for fate in (RAN, MAYBE)}
    lost_pops = sum(op["fate"] == MAYBE for op in of_kind("LPOP"))
    if len(set(out)) < len(out) or set(out) - pushed[RAN] - pushed[MAYBE] or len(pushed[RAN] - set(out)) > lost_pops:
        broken.append("the queue repeated, invented or lost an item")


def judge_pipelines(c, mild_until):
    ops = of_kind("pipeline with a deadline", "loader")
    for op, total in zip(ops, read_all(c, [["GET", op["key"]] for op in ops])):
        if not op["fates"][RAN] <= int(total or 0) <= op["fates"][RAN] + op["fates"][MAYBE]:
            broken.append(f"its sum is {total}: {op}")
        if op["kind"] == "loader" and op["done"] < mild_until and op["overloaded"]:
            broken.append(f"a loader was refused: {op}")


def run():
    for p in replicas + edges:
        p.start()
    for p in replicas + edges:
        p.await_answer()
    read_all(Client(edges[0].port), [["SET", a, OPENING] for a in ACCOUNTS])
    ports, r = [p.port for p in replicas + edges], random.Random(SEED)
    bench = [BINARY, "bench", "--workload", "everything", "--addrs", ",".join(map(address, ports)), "--run-id", "r"]

    def bench_step(step, *flags):
        with open(f"{folder}/bench-{step}.log", "w") as log:
            return subprocess.Popen([*bench, "--steps", step, "--record", f"{folder}/{step}.rec", *flags], stdout=log, stderr=log)

    exits = [bench_step("load").wait()]
    sender = bench_step("send", "--rate", "4000", "--seconds", str(SECONDS), "--give-up", "250ms", "--declare")
    crews = 3 * [[script, script, failing_script, transaction, watch, audit, hurried_transaction]] + 4 * [[ticket, queue]] + [[hurried], [hurried], [flush]]
    workers = [threading.Thread(target=work, args=(acts, ports, random.Random(r.random())), daemon=True) for acts in crews]
    workers.append(threading.Thread(target=work, args=([loader], ports[REPLICAS:], random.Random(r.random())), daemon=True))
    for w in workers:
        w.start()
    mild_until, end = time.monotonic() + SECONDS / 3, time.monotonic() + SECONDS
    while time.monotonic() < end:
        strike(r, time.monotonic() < mild_until)
    stop.set()
    for w in workers:
        w.join()
    exits.append(sender.wait())
    for act in (Process.kill, Process.start, Process.await_answer):
        for p in replicas + edges:
            act(p)
    c = Client(r.choice(edges).port)
    judge_transfers(c), judge_tickets(c), judge_queue(c), judge_pipelines(c, mild_until)
    exits.append(bench_step("audit").wait())
    verdict = subprocess.run([BINARY, "check", *[f"{folder}/{step}.rec" for step in ("load", "send", "audit")]], capture_output=True, text=True)
    print(verdict.stdout + verdict.stderr, end="")
    if any(exits) or verdict.returncode:
        broken.append(f"bench exited with {exits}, and check with {verdict.returncode}")


peers = ",".join(address(free_port()) for _ in range(REPLICAS))
replicas, edges = [], []
for i in range(REPLICAS):
    place = ["--id", str(i), "--peers", peers, "--data", f"{folder}/replica-{i}"]
    subprocess.run([BINARY, "init", *place], check=True, capture_output=True)
    replicas.append(Process(f"replica-{i}", free_port(), "serve", *place, "--max-disk", "64MiB", "--max-memory", "256MiB", "--checkpoint-every", "1MiB", "--threads", "2"))
for i in range(2):
    edges.append(Process(f"edge-{i}", free_port(), "edge", "--replicas", ",".join(address(p.port) for p in replicas)))
threading.excepthook = lambda failure: broken.append(f"a client failed: {failure.exc_value!r}")
try:
    run()
except (TimeoutError, RuntimeError) as failure:
    broken.append(str(failure))
finally:
    for p in replicas + edges:
        p.child.kill()
        p.child.wait()
tally: dict = collections.defaultdict(collections.Counter)
for op in record:
    tally[op["kind"]].update(op.get("fates") or [op["fate"] or op["what"]])
for kind in sorted(tally):
    print(f"{kind}: {dict(tally[kind])}")
print(f"seed {SEED}: {len(broken)} broken", *broken[:10], sep="\n")
if broken:
    with open(f"{folder}/record.json", "w") as f:
        json.dump(record, f)
    sys.exit(f"the evidence is in {folder}")
shutil.rmtree(folder)
