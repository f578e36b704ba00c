package timeouts

import "time"

// A change of members.
const (
	// Muster is how long the next voters have to get ready, before the change is refused. It allows a follower that
	// has only just caught up the checkpoint that confirms it. They have as long again to serve.
	Muster = 10 * time.Second
	// LeastSpareAfter is the shortest death for which a spare may be offered. It is well beyond any silence of a noisy link.
	LeastSpareAfter = time.Second
	// LateStop is how long a change may take to be chosen, once its voters were ready. It allows for an
	// election. All replicas must have the same, so it is part of the format.
	LateStop = 2 * time.Second
)
