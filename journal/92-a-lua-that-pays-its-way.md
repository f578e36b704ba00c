# A Lua that pays its way

Most rate limiters send Redis a script, and anybody who may connect may send one. It must not be able to crash a replica, pass
`--max-memory` or hold a worker for long. And it must give Redis's answers, since a limiter that gets another often fails open.

## The options

| | for | against |
|---|---|---|
| gopher-lua as it is, with a context that counts instructions | No code. | A 256 MB concatenation, a 4 s `string.find` or `t[6e7] = 1` takes under 100 instructions. Its numbers are not Redis's: `tostring(0.1 + 0.2)`, `'010' + 0`. It has no `struct`, `cjson` or `bit`. |
| The same in a child process, under the kernel's limits | Needs no knowledge of the interpreter. | A round trip for each `redis.call`, a limit that depends on a clock, and nothing for the simulator to run. Not built. |
| **gopher-lua's parser, compiler and machine, with the tree rewritten and our own library** | Limits by counting. We needed most of that library anyway, for Redis's formats. | It must know what each instruction can cost, and reads six unexported sizes by reflection. |
| Our own machine on gopher-lua's parser | Probably quicker, and exact errors. | One more interpreter in the world. Not built. |

[`rewrite.go`](../internal/state/script/lua/rewrite.go) lists what is rewritten. Because every store into a table then goes through one
function, the globals can be read-only, as in Redis 7, and one interpreter serves all users. A new one for each script would take 240 µs.

## What an attack achieves

`go test ./internal/script/lua -bench Hostile` runs 89 scripts, one for each way that we found. On a busy 32-core machine most are stopped after 2 to 5 ms.
The first run showed three prices that were too low or nearly so:

| | took | now |
|---|---|---|
| reading through a chain of six `__index` tables | 39 ms | An instruction costs five steps once a script has set a metatable. |
| catching errors that were raised 190 calls deep | 28 ms | An error costs 2,500 steps, since gopher-lua formats a stack trace. |
| calling a function with 180 locals; `#t` over 60,000 empty slots | 14 and 17 ms | Left as they are. |

The most that one allocated, garbage included, was under 10 MiB. The test fails at 16.

Then all of them at once, from 32 connections, at one replica with the least `--max-memory`, 160 MiB, and a full store. It had four cores, shared with the
clients and with other work. Another user sent one command at a time. This is one run:

| | the replica's peak memory | the other's plain p50, p99 | its scripts' p50, p99 |
|---|---|---|---|
| calm | 109 MiB | 0.7, 3.0 ms | 1.3, 3.3 ms |
| one hostile user | 129 MiB | 0.7, 7.3 ms | 1.3, 9.9 ms |
| two, which is one for each worker | 131 MiB | 1.2, 10.9 ms | 6.2, 23.6 ms |

So the bound held and nobody got an error, but where cores are short a neighbour does notice.

## What the comparison with Redis found

[test/differential](../test/differential) sends random commands and random programs to both. We expected mistakes in our own library, and there were five small
ones, such as a score of -0 and a NUL in a bound. We did not expect those in gopher-lua 1.1.2, which ordinary scripts can meet:

- `v = (a or b) and v or c` overwrites `v` before it reads it.
- `break` from an inner block leaves a closure pointing at a slot that is then reused.
- `{1, k = f()}` takes `f`'s results for elements, and a constructor goes wrong just after its 50th element.
- Arithmetic turns -0 into 0.

Reading its source found two more: an error inside `pcall` closes the upvalues of the *caller* too, and `for i = 1, ARGV[1]` is refused. The rewriting steers around all but
the -0, and `pcall` runs on a thread of its own. The first three showed only once we aimed cases and rules at the compiler: 100,000 programs before that had shown none. So there may be more.

Redis has its own: `EVAL "error({1})" 0` crashes 7.0.15, so the fuzzer does not send that.

## Values

Hashes, lists and sorted sets are one run of bytes, decoded for each command. At 48 KiB nothing cleverer pays. `INCRBYFLOAT` adds with a 64-bit mantissa, as
Redis does on x86, or 0.1 + 0.2 would not be 0.3.

We first counted a command only by the bytes of its value. But Go takes 18 to 34 µs to read a float such as 4.9e-324, so one script of `ZADD`s
that wrote nothing could hold a worker for seconds. Now such arguments are paid for before the command runs.

## Limiters

[Fifteen configurations of libraries, and two nginx scripts](../docs/guides/from-redis.md) passed at the first try. So did, by hand, five libraries that we had not
looked at before: rolling-rate-limiter, async-ratelimiter, @fastify/rate-limit, pyrate-limiter and the five algorithms of throttled-py. envoyproxy/ratelimit
is not in CI: the module proxy refused us the commit that had been run earlier.
