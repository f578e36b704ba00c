# One waiting end held up those behind it

**Found by** an independent check of suspected losses, and one of what the code relies on.

**How it showed.** One admitted charge that got `OOM` kept ten ends of open calls from being tried, and all were given up. 3,000 ends for a dead group got a healthy customer refused for 7 to 12 s. After one thread had failed to start, no end was sent again.

**Cause.** A round stopped at a customer's first failure, and asked about each customer in turn.

**Mend.** A round asks about 500 customers at once, and each end has its own outcome. Granted calls' ends always have room, and each customer has some for the others.

**Cost.** Up to twice as many ends can wait in memory, besides those of granted calls.

**Tests.** In `packages.TestEveryClient`: "an end that finds no room holds up no other"; "a group that is down holds up no other". The second has no timing, so it guards the rule and does not show the old delay. In Python's `test_process.py`: `test_ends_are_sent_after_a_thread_has_failed_to_start`.
