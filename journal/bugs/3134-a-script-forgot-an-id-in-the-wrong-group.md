# 3134. A script forgot an id in the wrong group

**Who found it.** An independent check of clients.

**How it showed.** `TH.FORGET` in a script answered 1, and the id lived on.

**The cause.** The script runs in the group of the id's name, while an id is kept with its command's keys.

**The mend.** In a group a script's `TH.FORGET` gets `CROSSSLOT`, as one in a transaction does. The draft refuses it, so that holds in every format.

**The tests.** `groups.TestAScriptForgetsNoIDInOneGroupAlone`.

**The cost.** A script that forgot an id with its keys' tag worked, and must now leave that to its caller.
