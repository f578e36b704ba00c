"""How many unused tokens each rule gives back to a busy bucket, and how often it gives too many. See journal 1741.

The bucket gains a million tokens a minute, and stores as many. Calls hold 4,000, use up to 2,000, and last up to 10 s.
"""
import heapq
import random

RATE, BURST, HELD, SECONDS = 1e6 / 60, 1e6, 4000, 900

# The most that a rule gives back to call c at time now, when the bucket's refunds so far are refunded.
RULES = {
    "all": lambda c, now, refunded: HELD,
    "own tokens first": lambda c, now, refunded: HELD - RATE * (now - c["at"]),
    "debt at the draw": lambda c, now, refunded: c["debt"] - RATE * (now - c["at"]),
    "less refunds since": lambda c, now, refunded: max(HELD, c["debt"] - refunded + c["refunded"]) - RATE * (now - c["at"]),
    "exact": lambda c, now, refunded: c["lowest"],
}


def run(rule, calls_per_second):
    draw = random.Random(1)
    events, open_calls, history = [(0.0, -1)], {}, []
    debt = last = refunded = unused = used = 0
    opened = closes = too_many = 0
    while last < SECONDS:
        now, number = heapq.heappop(events)
        debt, last = max(debt - RATE * (now - last), 0), now
        # What the debt would have been at each moment, had the calls that are closed taken only what they kept.
        history = [moment for moment in history if moment[0] > now - 11] + [(now, debt)]
        if number < 0:
            heapq.heappush(events, (now + draw.expovariate(calls_per_second), -1))
            if debt + HELD <= BURST:
                debt, opened = debt + HELD, opened + 1
                open_calls[opened] = dict(at=now, debt=debt, lowest=debt, refunded=refunded)
                heapq.heappush(events, (now + draw.uniform(0, 10), opened))
            continue
        c, cost = open_calls.pop(number), draw.uniform(0, 2000)
        c["lowest"] = min(owed for at, owed in history if at > c["at"])
        back = max(min(HELD - cost, rule(c, now, refunded), debt), 0)
        history = [(at, max(owed - back, 0) if at > c["at"] else owed) for at, owed in history]
        debt, refunded, unused, used = debt - back, refunded + back, unused + HELD - cost, used + cost
        closes, too_many = closes + 1, too_many + (back > c["lowest"] + 1e-6)
    return refunded / unused, too_many / closes, used / (RATE * SECONDS + BURST)


for calls_per_second in (8, 25):
    for name, rule in RULES.items():
        print(f"{calls_per_second:2}/s {name:20}", "back {:4.0%}  too many {:6.1%}  limit used {:4.0%}".format(*run(rule, calls_per_second)))
