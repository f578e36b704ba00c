# The Node package could not be built on Node 20.5

**Found by** a run of the packages' tests on the oldest Node at hand. The README allows 20.4.

**How it showed.** `npm pack` failed with `ERR_UNKNOWN_FILE_EXTENSION`, in the script that an install from git runs too.

**Cause.** TypeScript's `tsc` is a module with no extension, which that Node cannot load.

**Mend.** The script runs `lib/tsc.js`, which is all that `tsc` does.

**Cost.** It depends on that file's name, in a version of TypeScript that is pinned.

**Tests.** `packages.TestEveryClient`, with Node 20.5.1 first on the path, failed before and passes now. That was by hand: the standing tests use the machine's Node.
