# 158. A short script took a second to compile

**How it showed.** A reader's script of 2.6 KB held one of the two workers for a second.

**The cause.** At each level of a sum the compiler tried again to fold all that lay below, and parsed every number again. A number such as 4.9e-324 takes 25 µs to parse. Reading the compiler showed two more searches that nobody paid for: for a constant among those that folding makes, and for a name through every enclosing block and function.

**The mend.** Each expression is folded once, and constants are found in a map. Numbers reach the compiler in hexadecimal, which is always quick to read. The search for names is charged, by the names in scope and the depth of functions.

**The test.** `lua.TestAConstantIsFoldedOnceHoweverDeepItLies` and `TestTheSearchForNamesIsPaidFor`. `BenchmarkSlowToCompile` gives 4 to 9 ms for the worst that we know, on a busy machine.

**The cost.** A script that is near the limit on tokens, and has hundreds of locals in nested functions, may now be "too complex".

**The attack.** A reader sent a script of 120 functions and 2,200 statements again and again on 900 connections, to be run and to be loaded. On a very busy machine another user's p99 stayed under 40 ms, against 24 beside a flood of `ECHO`s of that size, and none of its commands failed.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
