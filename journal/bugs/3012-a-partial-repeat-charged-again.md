# 3012. A partial repeat charged its limits again

**Found by** an independent check of the known issues.

**How it showed.** A `TH.ALL` with two reserves and a window was sent again after one hold had lapsed. The window was charged twice.

**Cause.** It was a repeat only if every reserve was.

**Mend.** In format 9 it gets `ERR` if only some are, and it has another charge. To take it for a repeat would let a new command's debits go free.

**Test.** The story in `TestScripts/holds` that required the second charge now requires the error.

**Cost.** A program that repeats one open reserve beside a new one, with other checks, must leave the old one out.
