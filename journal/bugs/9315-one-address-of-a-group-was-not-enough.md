# One address of a group was not enough to start on

**Who found it.** An independent check of the core, by what clients send and get.

**How it showed.** A spare had replaced one voter of a child's three, and a second was down. The group served. An edge that started then, with `--cluster`, said that it was ready and refused every key of that group.

**The cause.** A session client uses the cluster that most of its addresses lead to, unless it has that cluster's name. With groups it got none, since `--cluster` names the store.

**The mend.** The router vouches for a replica that is ready and surely of the right cluster, and the client uses that while no address leads to another. It is sure of a child that bears the name which its parent implies, and of a group that bears the store's name and says that it is original.
The store's name alone would not do. A drill's copy bears it too, and one mistyped address would then be charged while the others were silent.

**What is left.** A listed group that was restored or promoted, or that cannot tell (see [9301](9301-one-group-stopped-every-account.md)), still needs most of its addresses. So does every listed group before format 11.

**Tests.** `route.TestOneAddressOfAChildIsEnough` and `TestOneAddressIsEnoughOnlyForAnOriginalGroupOfTheNamedStore`.
