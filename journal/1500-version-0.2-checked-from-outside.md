# 1500. Version 0.2, checked from outside

Late batches and claims on a share were new, and the check from outside could not see several of the promises that they mend.
All rounds ran on eight threads of a crowded machine, and judged timing.

## What the check has learned

| judge | seen to fail on |
|---|---|
| A key or hold lives its whole life, however long its write is held up | the code before the votes checked the time: 7 of 148 checks |
| A minority begins no listing, and a listing shows what was just acknowledged | a listing without its fence (P9, in 54 of 78 checks) |
| A settled hold's name stays closed through a restart and a new disk, and then opens | a settling without a tombstone |
| A flooded tenant, counted by one `EXISTS`, stays within its share and a sixteenth | a proposer that ignores the others' claims: 294,680 bytes of 262,144 |
| Scripts on undeclared keys, among commands and transactions, in the search | Not shown. A script that passes its pipeline was planted too, and 40 seconds did not name P16. |

Some groups now live in a full share, and a round with two releases activates format 8 halfway.

**Wrong guesses.** The first judge of lives passed on the old code. Listings at every process made dozens of barriers a second, and each moves a stale time on.
It still passed without those, but failed once it was aimed at the slow replica, mostly in a lull. We also expected one fast clock in a bare majority to stop
every command, since its votes confirm no time. It does not (`clock-where-needed`).

## The rounds

| check from outside | seed | episodes | groups held | undecided | requests to groups answered |
|---|---|---|---|---|---|
| held-up commands, with users | 150004 | 19 | 1,568 | 0 | 114,613 |
| held-up commands and clocks | 150005 | 16 | 2,843 | 2 | 226,766 |
| held-up commands | 150006 | 28 | 1,008 | 1 | 77,746 |
| every episode, with users | 150007 | 99 | 8,648 | 5 | 617,858 |
| beside version 0.1, an activation, and after it | 150020 | 19 | 1,082 | 1 | 69,614 |
| held up at random | 150021 | 23 | 802 | 0 | 57,430 |
| at 6532528a: half of the episodes | 150030 | 50 | 2,642 | 3 | 190,329 |
| at 6532528a: with users | 150031 | 18 | 787 | 0 | 57,164 |
| at f9d9c6be | 150032 | 13 | 1,504 | 0 | 125,428 |

The fault suite played one round each of brief faults with scripts, starts, clocks, shares and upgrade, with seeds 150010 to 150014, and again at 6532528a with 150040 to 150044.
All ten passed. The last five had 430 faults and 1.7 million checked commands.

## What failed

- **The store: `OOM` for a key that exists** (P50), in seeds 150004, 150007 and 150020: 12 times in all. One replica had taken the last room for the key, and another had yet to apply that.
  Both formats do it, and it is likelier now that only a proposer applies its commands on the fast path. A sure refusal would need a fence or a read in the log first,
  so a tenant at its limit could make work for everybody. It is a known issue, with a test.
- **The known issue of cold starts** (P4, P37, P97), where the episodes expect it.
- **The checker:** it allowed for two shares in a new store, and there are now four (P52). It took a tenant's documented `TRYAGAIN` at its limit for a fault that a caller noticed (P36, seed 150002).
  Beside version 0.1 it could let the newer release found the cluster in format 8, and then waited for ever.
- **Not traced:** `loaders` took 128 s in seed 150007. It refused nothing. Side by side on the same cores, neither version 0.1 nor this one finished it in 200 s.

## The tests that this version changed

Every changed or deleted test, judge and planted bug was read. Three things were put back:

- Three planted bugs in the pace of merges, which [entry 1442](1442-planted-bugs-that-only-pinned-a-tuning-choice.md) had dropped. They raise p99 during cleanup (P39). The other five stay out.
- `TestAnyBareMajorityServesHoweverLongItsReplicasWereAway` had come to wait before its only read, so a stale first answer would have passed. That read is judged again, and may only be lost.
- The simulator's check of commands' times excused a time that had gone back in every run. It now does so only if a clock was slow or leapt. 900 seeds pass, and the four that had failed.

The story wiped-disk-stays-untrusted now prints "no answer" for `CLUSTERDOWN`. Its replica is no longer ready at that point, so the read is never sent. A replica that served would still be asked.
