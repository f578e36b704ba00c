package timeouts

import "time"

// These are for the split command.
const (
	// SplitNews is how long an idle edge takes to hear of a step, and to connect. A follower that has just started is heard as soon.
	SplitNews = LongestPing + LongestPing/2
	// SplitStep is how long one step is tried. It outlasts an election and a restart. SplitLook is the pause between two tries.
	SplitStep, SplitLook = 30 * time.Second, 250 * time.Millisecond
	// SplitMuster is how long a replica waits for a step's followers, or the command for the edges, before it says who is missing.
	SplitMuster = 5 * time.Second
	// DefaultSurvey sees a gateway's usual commands, and LongestSurvey a daily job's too.
	DefaultSurvey, LongestSurvey = 10 * time.Second, 25 * time.Hour
	// DefaultSplitWait lets a large state be fetched, or merged.
	DefaultSplitWait = 10 * time.Minute
)
