// Package status turns what each replica says of itself into one picture of
// the cluster. The status command, the status page and the demo all show that
// same picture.
//
// A replica keeps a Report, with its last few minutes as Samples. A Client
// fetches reports over HTTP, and Combine makes a View of them.
package status

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Report is one replica's account of itself.
type Report struct {
	replica.Status
	Version       string   `json:"version"`
	UptimeSeconds int64    `json:"uptime_seconds"`
	ResidentBytes int64    `json:"resident_bytes"`
	Samples       []Sample `json:"samples,omitempty"`
	// Waits has the last JudgedSeconds, oldest first.
	Waits []Waits `json:"waits,omitempty"`
	// Usage is this replica's part of the tenants' figures. A View has only their sum.
	Usage usage.Report `json:"usage,omitzero"`
	// Callers are the edges and Go clients that are connected: all for an admin, and otherwise the viewer's own.
	Callers []native.Caller `json:"callers,omitempty"`
}

// The values of Member.State.
const (
	Coordinator = "coordinator"
	Voter       = "voter"
	CatchingUp  = "catching up"
	// Waiting is a replica that cannot start until more replicas do, or an operator vouches for it.
	Waiting = "waiting"
	// Isolated is a voter that is not in touch with a majority.
	Isolated = "isolated"
	// Stalled is a voter that is in touch, and yet gets no write through.
	Stalled = "stalled"
	Down    = "down"
)

// The values of View.Health.
const (
	Healthy     = "healthy"
	Degraded    = "degraded"
	Unavailable = "unavailable"
)

// Member is one replica's place in a View.
type Member struct {
	ID    int    `json:"id"`
	State string `json:"state"`
	// Peer is its peer port, by which a change of members names it.
	Peer string `json:"peer,omitempty"`
	// Lag counts the extensions that some other replica has applied and this
	// one has not. The replicas are not asked at one instant, so a few are noise.
	Lag  uint64 `json:"lag"`
	HTTP string `json:"http,omitempty"`
	// Without a Report, State is what the other replicas say.
	Report *Report `json:"report,omitempty"`
	// Error says why HTTP gave no report.
	Error string `json:"error,omitempty"`
	// Notes say what is amiss in the Report, a sentence for each thing.
	Notes []string `json:"notes,omitempty"`

	base uint64
}

// View is the whole cluster.
type View struct {
	Health string `json:"health"`
	// Summary explains Health in a sentence.
	Summary   string                   `json:"summary"`
	Replicas  []Member                 `json:"replicas"`
	Followers []replica.FollowerStatus `json:"followers,omitempty"`
	// Groups is there for a store of several, in place of Replicas and Versions.
	Groups   []Group  `json:"groups,omitempty"`
	Tenants  Tenants  `json:"tenants,omitzero"`
	Versions Versions `json:"versions"`
	// LatencyBoundsMicros labels the buckets of every Sample and every histogram.
	LatencyBoundsMicros []int64   `json:"latency_bounds_micros"`
	Diagnosis           Diagnosis `json:"diagnosis"`
}

// Answer is the outcome of asking one address for its report.
type Answer struct {
	HTTP   string
	Report *Report
	Err    error
}

// Combine makes a view. A report names its own replica; a failure cannot, and
// is put down to the replica whose id is its index.
func Combine(answers []Answer) View {
	all := withoutForeigners(answers)
	answers = slices.DeleteFunc(slices.Clone(all), isFollowers)
	members := make([]Member, max(clusterSize(all), len(answers)))
	for id := range members {
		members[id] = Member{ID: id, State: Down}
	}
	for i, a := range answers {
		if a.Err != nil && i < len(members) {
			members[i].HTTP, members[i].Error = a.HTTP, a.Err.Error()
		}
	}
	for _, a := range answers {
		if r := a.Report; r != nil {
			members[r.ID] = Member{ID: r.ID, State: stateOf(r.Status), HTTP: a.HTTP, Report: r, Notes: notes(r.Status), base: r.Base}
		}
	}
	for _, a := range all {
		if a.Report != nil {
			addHearsay(members, a.Report.Peers)
		}
	}
	setLags(members)
	namePeers(members, all)
	health, summary := judge(members)
	diagnosis := diagnose(members)
	if trouble := refusals(members) + diagnosis.lateness(); trouble != "" {
		if summary += trouble; health == Healthy {
			health = Degraded
		}
	}
	tenants := sumTenants(members)
	followers := followersOf(all)
	return View{health, summary, members, followers, nil, tenants, versionsOf(members, followers), latency.BoundsMicros[:], diagnosis}
}

func clusterSize(answers []Answer) (size int) {
	for _, a := range answers {
		if a.Report == nil {
			continue
		}
		size = max(size, a.Report.ID+1)
		for _, peer := range a.Report.Peers {
			size = max(size, peer.ID+1)
		}
	}
	return size
}

func stateOf(s replica.Status) string {
	switch {
	case s.NotReady == health.Unverified, s.NotReady == health.Joining && hearsTooFew(s):
		return Waiting
	case s.NotReady == health.Halted, s.NotReady == health.Unreleased:
		return Stalled
	case s.Role != replica.RoleVoter:
		return CatchingUp
	case s.NotReady.Stalled():
		return Stalled
	case !s.Ready && s.NotReady != health.OldFormat:
		return Isolated
	case s.Coordinator:
		return Coordinator
	}
	return Voter
}

func hearsTooFew(s replica.Status) bool {
	unheard := 0
	for _, peer := range s.Peers {
		if !peer.Reachable {
			unheard++
		}
	}
	return 2*unheard > len(s.Peers)
}

func addHearsay(members []Member, peers []replica.PeerStatus) {
	for _, peer := range peers {
		m := &members[peer.ID]
		if m.Report != nil || !peer.Reachable {
			continue
		}
		m.base = max(m.base, peer.Base)
		switch {
		case peer.Coordinator:
			m.State = Coordinator
		case peer.Voter:
			m.State = Voter
		default:
			m.State = CatchingUp
		}
	}
}

func setLags(members []Member) {
	var highest uint64
	for _, m := range members {
		highest = max(highest, m.base)
	}
	for i, m := range members {
		if m.State != Down {
			members[i].Lag = highest - m.base
		}
	}
}

// Voting reports whether the replica takes part in a working majority.
func (m Member) Voting() bool { return m.State == Voter || m.State == Coordinator }

// FurthestReport returns that of the replica which has applied most, or nil if none has answered.
func (v View) FurthestReport() (report *Report) {
	var furthest uint64
	for _, m := range v.Replicas {
		if m.Report != nil && (report == nil || m.base > furthest) {
			report = m.Report
			furthest = m.base
		}
	}
	return report
}

// inOldFormat reports that it would serve, if its cluster's format were activated.
func (m Member) inOldFormat() bool { return m.Report != nil && m.Report.NotReady == health.OldFormat }

func (v View) inOldFormat() bool { return slices.ContainsFunc(v.Replicas, Member.inOldFormat) }

// AwaitsActivation reports that the cluster, or some group of the store, is Unavailable only for its format. Its state can still be saved.
func (v View) AwaitsActivation() bool { return slices.ContainsFunc(v.Clusters(), View.inOldFormat) }

func judge(members []Member) (health, summary string) {
	voting, stalled, waiting, size := 0, 0, 0, len(members)
	for _, m := range members {
		if m.Voting() {
			voting++
		} else if m.State == Stalled {
			stalled++
		} else if m.State == Waiting {
			waiting++
		}
	}
	count, majority := fmt.Sprintf("%d of %d replicas voting", voting, size), quorum.Majority(size)
	if stalled > 0 {
		count += fmt.Sprintf(", %d stalled", stalled)
	}
	if waiting > 0 {
		count += fmt.Sprintf(", %d waiting for the others or for an operator", waiting)
	}
	switch {
	case voting < majority:
		return Unavailable, fmt.Sprintf("%s; nothing is answered without %d", count, majority)
	case slices.ContainsFunc(members, Member.inOldFormat):
		return Unavailable, fmt.Sprintf(`%s; nothing is answered until you run "tallyhouse activate %d"`, count, format.Supported.Newest)
	case voting == size:
		return Healthy, count
	case voting == majority:
		return Degraded, count + "; losing one more would stop the service"
	}
	return Degraded, fmt.Sprintf("%s; %d more can be lost", count, voting-majority)
}
