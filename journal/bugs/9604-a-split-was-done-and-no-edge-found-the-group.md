# A split was done, and no edge found the salvaged group

**Who found it.** An independent check of the operator's tools.

**How it showed.** A child was salvaged onto new machines. `split --child-http` said that edges use it. Half of the keys failed until each edge was given a new list.

**The cause.** A parent knows only its child's first addresses, and `split` never looked at who had reached the group that it released.

**The mend.** If the child is not the cluster that this parent founded, `split` requires each of the parent's edges and Go clients to be connected to it. Otherwise it fails, and says to give them the addresses. The slots are released first, since the child serves nobody until then. `--force` skips the check. The guide now gives the edges their list first.

**What was not chosen.** The release could carry the new addresses. But an edge takes a cluster of another name for the child only if it has met the child itself there, since those addresses may have been put to another use. That rule would have to change too, and every other restore at new addresses needs a new list as well.

**What it costs.** The operator still restarts the edges. The check sees connections, and not whether an edge accepts the group. The lists that `split` prints for a restored group still have `HOST:PORT` for ports that it does not know.

**The tests.** The finder's script requires `split` to succeed, and so now stops at its refusal with no verdict. In its place is `groups.TestASplitIsNotDoneUntilTheEdgesReachItsSalvagedChild`. Three older tests ended such a split while their edge could not reach the child, and now restart it with the new list first. A fourth sometimes restored the parent before its edge had heard of the child, and now waits for that.
