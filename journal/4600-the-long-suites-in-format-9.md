# 4600: The long suites in format 9

The targets ran unchanged, as root, up to three at a time on eight cores. That was too many: the cores were up to 97% busy, and several targets were not finished.
No round that was judged lost a command or gave a wrong answer. 259b4ad8 is a local commit: that hour's newest, with the mend of [4602](bugs/4602-a-volume-that-stayed-shut-down.md).
At 986d519a, `faults-long`, `-upgrade`, `-scripts`, `-storms` and `-hostile` had failed for want of that.

| target | commit | result |
|---|---|---|
| `faults-power`, `-starts`, `-upkeep`, `-sizes` | 986d519a | passed |
| `faults-upgrade`, `-scripts`, `-shares`, `-large` | 259b4ad8 | passed |
| `faults-storms` | 259b4ad8 | **failed** beside two other targets: in seeds 82000 and 82002 a storm did not end. Passed as the only target. |
| `faults-hostile` | 259b4ad8 | **failed** in seeds 40000 to 40002 and 40004, and was stopped. Its `roomy` and `clocks` rounds did not run. |
| `faults-long` | 259b4ad8 | not finished: 6 rounds passed, with 431 faults and 8.7 million commands. It did not reach seed 32. |
| `faults-brief` | 986d519a, with 4602 | not finished: the first 9 of 24 rounds passed |
| `faults-threads` | 259b4ad8 | not finished |
| `faults-fronts` | | did not run |
| `outside`, plain and with groups | 986d519a | passed, before the excuses of [4603](bugs/4603-what-the-checkers-still-excused.md) were taken out |
| `outside`, with users | 986d519a | **failed**: P135, which [is mended](bugs/4601-spares-never-healed-founders-with-other-addresses.md), and P59 |

**The hostile rounds** answered only 3,000 to 3,750 of 5,000 debits in ten seconds. That looks like a lack of cores. In seed 40004 the step before the attack took 51 s.
Beside just one other target it took 2.8 s, the debits took under 2 s, and the round passed. Seed 40000 also got a `TRYAGAIN` for the user's sessions, which was not traced.

**P59 is not mended.** A pipeline of 100,000 got 73,579 replies in 343 s, and then fewer than 100 in ten seconds. Without users, that episode took 35 s.
By reading only: `admit/courtesy.go` leaves loaders a third of the rate that they had when others first were slow, and on a busy host that may be almost nothing.
