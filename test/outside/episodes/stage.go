// Package episodes has the faults. Each episode begins with a whole cluster, and says what must be answered
// while it lasts. Whether those answers are right is for package load to judge.
package episodes

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
)

// An Episode is one kind of fault.
type Episode struct {
	Name string
	play func(*Stage)
}

// All returns the episodes that suit a cluster.
func All(secure bool) []Episode {
	all := slices.Concat(crashes, cuts, delays, hedges, disks, clocks, mistakes, mixups, pairs, junk, callers, changes)
	if secure {
		all = append(all, intruders...)
	}
	return all
}

var (
	replicas  = cluster.Replicas
	edges     = cluster.Edges
	everybody = cluster.Everybody
	// proxies are those who retry for their callers.
	proxies = append(slices.Clone(edges), cluster.GoClient)
)

// A Stage is a cluster under load, on which episodes are played one after another.
type Stage struct {
	*cluster.Cluster
	load   *load.Load
	ledger *ledger.Ledger
	dice   *rand.Rand

	// FailFast ends the waits for service once a promise is broken, since a wrecked cluster may never serve again.
	FailFast bool

	// These are drawn anew for each episode.
	r   []int // the replicas; half of the time the coordinator is first
	few int   // 1 or 2
}

// NewStage returns a stage whose faults follow from a seed. Their timing, and the load, do not.
func NewStage(c *cluster.Cluster, ld *load.Load, l *ledger.Ledger, seed uint64) *Stage {
	return &Stage{Cluster: c, load: ld, ledger: l, dice: rand.New(rand.NewPCG(seed, 0))}
}

// Shuffled returns episodes in a new order.
func (s *Stage) Shuffled(episodes []Episode) []Episode {
	episodes = slices.Clone(episodes)
	s.dice.Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })
	return episodes
}

// Play plays an episode and heals the cluster. It says whether every process serves again.
func (s *Stage) Play(e Episode) bool {
	time.Sleep(s.aWhile() / 4)
	s.r, s.few = s.dice.Perm(len(replicas)), 1+s.dice.IntN(2)
	if s.coin() {
		s.putCoordinatorFirst()
	}
	s.ledger.Begin(e.Name, s.r, s.few)
	s.ledger.Count("episodes", 1)
	e.play(s)
	return s.Heal()
}

func (s *Stage) putCoordinatorFirst() (found bool) {
	i := slices.IndexFunc(s.r, func(id int) bool { return s.Info(id)["coordinator"] == "1" })
	if i > 0 {
		s.r[0], s.r[i] = s.r[i], s.r[0]
	}
	return i >= 0
}

// Heal ends all faults, and says whether every process then serves.
func (s *Stage) Heal() bool {
	s.mend()
	s.load.Lull(false)
	s.Thaw(everybody...)
	s.Start(everybody...)
	return s.allServe()
}

func (s *Stage) allServe() bool {
	since, late := ledger.Now(), 0
	served := cluster.Eventually(4*s.Patience, func() bool {
		late = slices.IndexFunc(everybody, func(id int) bool { return !s.load.Probes.AnsweredSince(id, since) || !s.isReady(id) })
		return late < 0 || s.givesUp()
	})
	if s.givesUp() {
		return false
	}
	if !served {
		return s.ledger.Of(37, 38, 45).Expect(false, "after the faults' end, process %d does not serve or is not ready: %s", late, s.Info(late))
	}
	s.ledger.Of(37, 38, 45).Held()
	s.goClientsReturn()
	return true
}

func (s *Stage) givesUp() bool { return s.FailFast && len(s.ledger.Broken()) > 0 }

// goClientsReturn waits for the end of their pause between two dials. Until then they are
// still in the last outage, and their errors say nothing about the next fault.
func (s *Stage) goClientsReturn() {
	limit := s.Patience
	if s.load.Timed {
		limit = 2 * time.Second // the longest pause is three quarters of one
	}
	s.ledger.Of(37).Expect(cluster.Eventually(limit, s.load.GoClientsAnswer), "all processes serve, but a Go client gets no answer in %v", limit)
}

func (s *Stage) isReady(id int) bool {
	status, _ := s.HTTP(id).Fetch("GET", "/readyz", nil, "")
	return status == 200
}

func (s *Stage) minority() []int { return s.r[:s.few] }
func (s *Stage) majority() []int { return s.r[s.few:] }

func (s *Stage) coin() bool { return s.dice.IntN(2) == 0 }

// some draws so many processes of any kind.
func (s *Stage) some(n int) []int { return s.dice.Perm(len(everybody))[:n] }

// between draws a duration, evenly on a logarithmic scale.
func (s *Stage) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), s.dice.Float64()))
}

func (s *Stage) aWhile() time.Duration { return s.between(50*time.Millisecond, 4*time.Second) }

// mend ends the cuts. What waits on each link is lost, or arrives late.
func (s *Stage) mend() { s.Mend(s.coin) }

// mustServe lets a fault last for a time. These processes must answer in it, and never go long without.
func (s *Stage) mustServe(promise int, hold time.Duration, ids ...int) {
	s.judgeService(s.ledger.Of(promise), hold, ids)
}

func (s *Stage) judgeService(promises ledger.Promises, hold time.Duration, ids []int) {
	since := ledger.Now()
	time.Sleep(hold)
	cluster.Eventually(s.Patience, func() bool {
		return s.givesUp() || !slices.ContainsFunc(ids, func(id int) bool { return !s.load.Probes.AnsweredSince(id, since) })
	})
	if s.givesUp() {
		return
	}
	for _, id := range ids {
		gap, why := s.load.Probes.LongestGap(id, since), ""
		served := gap < s.Patience && s.load.Probes.AnsweredSince(id, since)
		if !served {
			why = s.Info(id)["not_ready_reason"]
		}
		promises.Expect(served, "process %d answered nothing for %v: %s", id, gap, why)
	}
}

// mustHide lets a fault of all but these replicas last for a time. They must serve, and the edges must hide it.
func (s *Stage) mustHide(hold time.Duration, sound []int) {
	s.unnoticed(36, func() { s.mustServe(35, hold, slices.Concat(sound, edges)...) })
}

// unnoticed wants no error from an edge or the Go client while something goes on.
func (s *Stage) unnoticed(promise int, during func()) {
	since := ledger.Now()
	during()
	s.load.Probes.ExpectNoErrors(load.Stretch{From: since, To: ledger.Now(), Processes: proxies, Promises: []int{promise}})
}

// silent wants no answer from some processes, which can reach no majority, while something goes on.
func (s *Stage) silent(promise int, ids []int, during func()) {
	since := ledger.Now()
	defer s.load.ListAt(ids)()
	during()
	s.load.Probes.ExpectSilence(load.Stretch{From: since, To: ledger.Now(), Processes: slices.Clone(ids), Promises: []int{promise}})
}
