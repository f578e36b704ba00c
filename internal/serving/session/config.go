package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Config tunes a client. Only Replicas and Seed are required.
type Config struct {
	Replicas int
	// Addresses, if given, let clients agree on which replica is which, in whatever order they list them.
	Addresses []string
	// Seed drives jitter and the ids of client sessions. No two clients of a
	// cluster may share one, or they would be given each other's replies.
	Seed [32]byte

	// Timeout is how long a command may wait for a replica that will take it,
	// unless it was submitted with its own. The default is 1 s.
	Timeout time.Duration
	// Deadline is how long after it was first sent a command is given up as
	// UNKNOWN. The default is 5 s, and the most 20 s.
	Deadline time.Duration
	// MinHedgeDelay is the least time a replica is given to answer before its
	// commands go to another.
	MinHedgeDelay time.Duration
	// Pace is the least mean time between packs when busy. A long round trip
	// stretches it.
	Pace time.Duration
	// MaxBytes bounds the memory of unanswered commands. The default is 32 MiB.
	MaxBytes int
	// SessionLife is how long an idle client session is still used. The default
	// is half the state machine's horizon; tests of expired sessions set it beyond.
	SessionLife time.Duration
	// Cluster, if not zero, is the name of the only cluster to use, however few addresses lead to it.
	Cluster uint64
	// HasUsers says that commands come from users who must not be able to hurt each other.
	HasUsers bool
}

// DefaultPace is used if Config.Pace is zero.
const DefaultPace = 250 * time.Microsecond

func (c Config) withDefaults() Config {
	c.Timeout = positiveOr(c.Timeout, timeouts.DefaultDeadline)
	c.Deadline = min(positiveOr(c.Deadline, timeouts.DefaultOutcome), timeouts.LongestOutcome)
	c.MinHedgeDelay = min(max(positiveOr(c.MinHedgeDelay, timeouts.DefaultHedge), timeouts.LeastHedge), timeouts.LongestOutcome)
	c.Pace = positiveOr(c.Pace, DefaultPace)
	c.MaxBytes = positiveOr(c.MaxBytes, 32<<20)
	c.SessionLife = positiveOr(c.SessionLife, defaultSessionLife)
	return c
}

func positiveOr[T ~int | ~int64](value, fallback T) T {
	if value > 0 {
		return value
	}
	return fallback
}

// MaxReplicas is the most links that a client can have.
const MaxReplicas = 64
