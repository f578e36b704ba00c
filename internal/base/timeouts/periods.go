package timeouts

import "time"

// These say how often a replica does its routine work. Nothing has failed when one of them runs out.
const (
	// BatchPace is the least time between a busy replica's batches that are not full. Each costs every
	// replica a few messages, and would mostly wait for the same sync of the log anyway.
	BatchPace = 500 * time.Microsecond
	// ExtensionPace is the least time between a coordinator's extensions. Each costs every
	// replica a message and a record, so the batches of that time share one.
	ExtensionPace = 200 * time.Microsecond
	// BarrierEvery is the time between routine barriers, which move the state machine's
	// clock on. So it is about how long an idle cluster takes to see that a key has ended.
	BarrierEvery = time.Second
	// RecordStandbyEvery is how often a follower notes on its disk how current it is. A promotion
	// may overstate its loss by that much, if the follower stopped before the cluster did.
	RecordStandbyEvery = time.Second
	// DeposeEvery is how often a promoted replica calls each address of the cluster that it replaced.
	DeposeEvery = 200 * time.Millisecond
	// IdleLog is how long the log waits for another group, before it spends a sync on saying that
	// the last is durable. A request that comes during that sync waits for it, so it must be rare.
	IdleLog = 50 * time.Millisecond
	// CleanupTurn is how long one replica has for its deltas and merges before the next. It is long beside a step
	// of that work and the error in the cluster's time, and a round of five is short beside the time between two deltas.
	CleanupTurn = 20 * time.Millisecond
	// FreshCut is the time between cuts while a peer fetches the state, if they would be rarer. More would gain it
	// little, and since only so many deltas are kept, a distant peer would find the ones that it needs gone.
	FreshCut = 750 * time.Millisecond
	// DefaultScrubPeriod finds rot long before a second replica is likely to have it too.
	DefaultScrubPeriod = 6 * time.Hour
	// RollCallEvery is how often a lone replica looks for its files. One that is deleted is lost by a kill within about twice that.
	RollCallEvery = 250 * time.Millisecond
	// LogProgressEvery is for a replica that is catching up, and suits a person who watches its log.
	LogProgressEvery = 2 * time.Second
	// CountHotKeysEvery is how long one count of the sampled keys serves all who ask.
	CountHotKeysEvery = time.Second
	// FenceRest is the longest rest between the barriers that listings ask for, and also how much rest
	// may be saved up. So a few listings in a row do not wait, and a flood of them stays within RESPBrowse.
	FenceRest = time.Second
	// LookEvery is how often a backup, a scan or a shutdown looks whether its wait is
	// over. Those are too rare for the loop to keep a list of them.
	LookEvery = 2 * time.Millisecond
)
