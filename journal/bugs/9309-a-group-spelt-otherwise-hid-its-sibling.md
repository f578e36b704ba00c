# A group that was down, and spelt otherwise, hid its sibling

**Who found it.** An independent check of things that nobody had tried.

**How it showed.** A store had been split twice. An edge listed the parent and the first child, the latter by a host name, and restarted while that child was down. It refused the healthy second child's customers for as long as that lasted.

**The cause.** A silent group of the list may be the promoted successor of any child. So the router uses no child that it was not given, unless the parent names the silent group's addresses as another child's. It compared them as text.

**A mend that would be wrong.** It was proposed to follow a child that answers under its first name. But so does a child that was given up for a standby, and has booted again. The edge would then charge a dead copy, which `TestAChildsFirstAddressesAreNotUsedWhileItsSuccessorMayBeInTheList` forbids.

**The mend.** When it is in that doubt, the router has the names looked up, and compares addresses by what they stand for. A Go client with a dialer of its own looks nothing up.

**What is left** (K82). If the silent group has moved, or its name no longer resolves, two stores look alike to the edge: one in which that group is the first child's successor, and one in which it is the second's, whose old replicas still run. Every process that answers says the same in both, and to use the second child is wrong in one of them.

**Test.** `route.TestAChildIsFoundWhileItsSiblingIsDownAndListedByAnotherName`.
