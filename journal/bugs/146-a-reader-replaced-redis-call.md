# 146. A reader replaced redis.call for everybody

**How it showed.** A user who could only read sent a script, after which `redis.call` was its own function for every user. It read and drained another tenant's budget.

**The cause.** The library was read-only only because our rewriting sent each store through a check. A constructor's own stores were trusted to meet a new table. Two mistakes of the compiler ([entry 160](160-ordinary-lua-was-miscompiled.md)) each put the library in that table's register. And one interpreter served all users.

**The mend.** Beside mending the compiler, there are three defences that do not rest on it:

- The virtual machine refuses every store into a read-only table.
- An interpreter runs one script for one caller. A caller is the connection's user and the user for whom it acts. That alone would not do: an edge that is no admin cannot name its readers, and two names may have one hash. So the script counts too.
- Each run gets its operators anew, and leaves nothing in the frames or registers.

Compiled code is still shared, since nothing writes to it. A new interpreter for every run would be simpler, but making one takes many times as long as a limiter's script.

**The test.** `lua.TestIsolationDoesNotRestOnTheCompiler` builds the package with gopher-lua's own compiler, sees the attacks reach the library, and sees them refused. `TestTheMachineRefusesToStoreIntoTheLibrary` and `TestAChangedInterpreterServesNobodyElse` try each defence alone.

**The cost.** A limiter's script takes 7.1 µs where it took 6.6. Each of the two workers keeps 16 interpreters, of about 100 KiB. With more pairs of user and script in use than that, a user's turn begins by making one, which took 140 µs on a very busy machine.

**The attack.** A second reading of all that outlives a run found no way to change it. [Users behind an edge could still share an interpreter](311-readers-behind-an-edge-shared-an-interpreter.md), which is mended.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
