# 160. Ordinary Lua was miscompiled

**How it showed.** `if opts == nil then opts = {} end` overwrote a local, if `opts` was the last parameter. 15% of random programs gave other answers than in Redis, often with no error. Our differential test had missed it, since its statements stood among fixed variables.

**The cause.** Five mistakes in gopher-lua's compiler:

- A call that was assigned to the last parameter was made in that parameter's register, on top of the locals. Our rewriting turns `..`, `%`, `#` and `{}` into calls, and so widened this.
- A generic `for` set only as many of its three hidden locals as it had names.
- It also computed their values below the top of its locals.
- A jump to a jump took a distance for a label.
- `x = (...)` cleared the locals above `x`.

**The mend.** We know no other Lua 5.1 in Go, so we carry [a patched copy](../../third_party/README.md). It is a copy because a `replace` would break `go install`. The patch also mends large constructors, which we used to steer around by evaluating their fields out of order, and refuses a function with more upvalues than the compiler can count.

Of fourteen smaller differences, eleven are mended. [The reference](../../docs/reference/scripts.md#where-we-differ-from-redis) lists the rest: two about the order of evaluation, and the price of a sparse table.

**The test.** `lua.TestScriptsAreCompiledRightly`, every case of which fails with gopher-lua's own compiler. `differential.TestProgramsAgainstRedis` writes whole programs, 1,000 in CI. Of 100,000 more (seeds 201 to 205), none differed; another 3,811 were beyond a limit.

The first difference that it found was Redis's mistake: Lua 5.1 miscompiles a `for .. in` with four expressions.

**The cost.** We keep 10,000 lines of somebody else's code, and a patch of 500 that must be carried to each new release. A script that worked only because it was miscompiled now gives Redis's answer.

**The attack.** 10,000 functions with nested `and`, `or` and `not` in 17 contexts agreed with Redis, and so did functions with up to 515 constants. Some 250 cases by hand found only small differences, which the reference now lists: the line of an error in a long statement, `next` with a key that is absent, and the second argument of `__unm`.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
