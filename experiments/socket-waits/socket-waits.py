#!/usr/bin/env python3
"""Shows how long data lies in each kind of socket before its process reads it.

It needs no change to any process, only the kernel's trace points. As root,
while scripts/scenario runs with lone requests:

    perf record -a -m 8192 -o waits.perf -e tcp:tcp_probe --filter 'data_len>0' \\
        -e tcp:tcp_rcv_space_adjust -- sleep 4
    perf script -i waits.perf -F time,event,trace | socket-waits.py

Each column is half a second, as median/p99 in milliseconds.
"""
import collections
import re
import sys

PEERS, REPLICAS, EDGES = 61, 62, 64  # the hundreds of scripts/scenario's ports
ARRIVAL = re.compile(r"([\d.]+):\s+tcp:tcp_probe: .*src=\S+:(\d+) dest=\S+:(\d+) ")
READ = re.compile(r"([\d.]+):\s+tcp:tcp_rcv_space_adjust: .*sport=(\d+) dport=(\d+)")


def role(own_port, other_port):
    own, other = own_port // 100, other_port // 100
    if own == EDGES:
        return "1 edge, from gateway"
    if own == REPLICAS:
        return "2 replica, from edge"
    if PEERS in (own, other):
        return "3 replica, from peer"
    return {REPLICAS: "4 edge, from replica", EDGES: "5 gateway, from edge"}.get(other)


def main():
    unread_since, start = {}, None
    waits = collections.defaultdict(lambda: collections.defaultdict(list))
    for line in sys.stdin:
        if not (event := ARRIVAL.search(line) or READ.search(line)):
            continue
        time, socket = float(event[1]), (int(event[2]), int(event[3]))
        start = start or time
        if event.re is ARRIVAL:
            unread_since.setdefault(socket, time)
        elif (since := unread_since.pop(socket, None)) and (name := role(*socket)):
            waits[name][int(2 * (time - start))].append(1000 * (time - since))
    for name, columns in sorted(waits.items()):
        cells = (sorted(ms) for _, ms in sorted(columns.items()))
        print(name, *(f"{ms[len(ms) // 2]:5.1f}/{ms[len(ms) * 99 // 100]:<5.1f}" for ms in cells))


main()
