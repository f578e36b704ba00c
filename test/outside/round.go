package main

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/episodes"
	"github.com/tallyhouse/tallyhouse/test/outside/growth"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
)

// A round is the life of one cluster.
type round struct {
	cluster  cluster.Config
	load     load.Config
	episodes []episodes.Episode // each is played at least once
	length   time.Duration
	seed     uint64
	// failFast ends it after the episode that breaks a promise. In a wrecked cluster, each further step waits for minutes.
	failFast bool
	// withGroups plays package growth in place of the episodes.
	withGroups bool
}

// play writes its findings in the ledger. An error means that it could not begin.
func (r round) play(dir string, l *ledger.Ledger) error {
	if r.withGroups {
		growth.Play(r.cluster, traffic.Config{Prefix: "customer:", Timed: r.load.Timed, Tolerance: r.load.Tolerance}, dir, l, r.seed)
		return nil
	}
	c := cluster.Found(r.cluster, dir, l)
	defer c.Close()
	ld, err := load.Start(r.load, c, l)
	if err != nil {
		return err
	}
	stage := episodes.NewStage(c, ld, l, r.seed)
	stage.FailFast = r.failFast
	var faults, changes []episodes.Episode
	for _, e := range r.episodes {
		if e.ChangesVoters() {
			changes = append(changes, e)
		} else {
			faults = append(faults, e)
		}
	}
	r.playEpisodes(faults, stage, l)
	if ld.InFormat10() && c.Mixed() && stage.Play(episodes.Activation) {
		r.playEpisodes(faults, stage, l)
	}
	if !r.hasFailed(c, l) {
		r.playEpisodes(changes, stage, l)
	}
	if r.hasFailed(c, l) {
		ld.Stop()
		return nil
	}
	audit(c, ld, l)
	return nil
}

func (r round) hasFailed(c *cluster.Cluster, l *ledger.Ledger) bool {
	c.JudgeLogs()
	return r.failFast && len(l.Broken()) > 0
}

// playEpisodes gives some of the round's episodes their part of its length.
func (r round) playEpisodes(some []episodes.Episode, stage *episodes.Stage, l *ledger.Ledger) {
	if len(some) == 0 || !stage.Heal() {
		return
	}
	end := ledger.Now() + r.length*time.Duration(len(some))/time.Duration(len(r.episodes))
	for pass := 0; pass == 0 || ledger.Now() < end; pass++ {
		for _, e := range stage.Shuffled(some) {
			if pass > 0 && ledger.Now() > end || !stage.Play(e) || r.hasFailed(stage.Cluster, l) {
				return
			}
		}
	}
}

// audit reboots every machine, reads everything back from the cluster and from some backups, and judges the record.
func audit(c *cluster.Cluster, ld *load.Load, l *ledger.Ledger) {
	l.Begin("audit")
	backedUp := cluster.Eventually(c.Patience, func() bool { return ld.BackUp(load.Pick(cluster.Replicas...)) })
	l.Of(66).Expect(backedUp, "no fault is left, but backups fail")
	ld.Stop()
	c.Reboot(cluster.Everybody...)
	c.Start(cluster.Replicas...)
	ld.ReadBack()
	c.Kill(cluster.Replicas...)
	ld.RestoreBackups()
	c.CountStarts()
	ld.Judge()
}
