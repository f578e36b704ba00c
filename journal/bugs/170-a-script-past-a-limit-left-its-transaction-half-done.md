# 170. A script past a limit left its transaction half done

**How it showed.** A `MULTI` held a debit and a script of 10,000 tokens. The script was refused, but the debit stayed, though a command that passes a limit is promised to write nothing.

**The cause.** Every failure to compile was an ordinary error. Going through the table of limits found more of the kind: `pcall` could catch JSON that was nested too deeply, and too long a chain of `__index` or `__newindex`.

**The mend.** The compiler tells a limit from a mistake in the script, and every limit aborts. A syntax error is still that script's own error, as in Redis.

**The test.** `script.TestAScriptThatIsTooLongAbortsItsTransaction` and `lua.TestEveryLimitAborts`.

**The cost.** A script that decodes JSON from strangers can no longer catch nesting beyond 200 with `pcall`: the command fails, and writes nothing.

**The attack.** Every limit in the reference's table was traced to an abortion. The errors that `pcall` can still catch, such as too many results to unpack, are Lua's own, and can be caught in Redis too.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
