package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
)

func voter(id int, base uint64, peers ...replica.PeerStatus) *Report {
	return &Report{Version: "v1.0", Status: replica.Status{ID: id, Role: replica.RoleVoter, Ready: true, Base: base, Peers: peers}}
}

func TestTable(t *testing.T) {
	first := voter(0, 900, replica.PeerStatus{ID: 3, Reachable: true, Voter: true, Base: 898}, replica.PeerStatus{ID: 4, Voter: true})
	first.Coordinator, first.Keys, first.Fullness = true, 20_000_050, 0.62
	first.CheckpointID, first.CheckpointDigest, first.CheckpointActive = 7, "00c0ffee11223344", true
	first.Version, first.Format, first.NewestFormat = "v1.1", 5, 6
	first.UnsavedLogBytes, first.MaxUnsavedLogBytes = 512<<20, 2<<30
	first.Samples = []Sample{{Fast: 50_000, Classic: 10_000}, {Fast: 58_000, Classic: 2_000}}
	behind := &Report{Version: "v1.1", Status: replica.Status{ID: 2, Role: replica.RoleCatchingUp, Base: 100,
		CatchUp: &localcopy.CatchUp{Stage: "snapshot", Done: 1, Total: 4, SecondsLeft: 75}}}

	var got strings.Builder
	Combine([]Answer{
		{Report: first}, {Report: voter(1, 900)}, {Report: behind},
		{Err: errors.New("firewalled")}, {Err: errors.New("refused")},
	}).WriteTable(&got)

	want := `ID  STATE        LAG  KEYS        FULL  CMD/S   FAST  CHECKPOINT           UNSAVED     DISK  MEMORY  VERSION
0   coordinator  0    20,000,050  62%   60,000  90%   7 00c0ffee +writing  512MiB 25%  0     0       v1.1
1   voter        0    0           0%    0       -     none                 0           0     0       v1.0
2   catching up  800  0           0%    0       -     none                 0           0     0       v1.1
3   voter        2    -           -     -       -     -                    -           -     -       -
4   down         -    -           -     -       -     -                    -           -     -       -

replica 2: catching up, snapshot [#####...............] 1 of 4, 1m15s left
replica 3: firewalled
replica 4: refused
format 5 is in force; 1 of 5 replicas are seen to have format 6
degraded: 3 of 5 replicas voting; losing one more would stop the service
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &got, want)
	}
}

func TestHealth(t *testing.T) {
	alone := voter(1, 5, replica.PeerStatus{ID: 0}, replica.PeerStatus{ID: 2})
	alone.Ready = false
	for want, answers := range map[string][]Answer{
		Healthy:     {{Report: voter(2, 5)}, {Report: voter(0, 5)}, {Report: voter(1, 5)}},
		Degraded:    {{Report: voter(0, 5)}, {Report: voter(1, 5)}, {Err: errors.New("refused")}},
		Unavailable: {{Report: alone}},
	} {
		if v := Combine(answers); v.Health != want || len(v.Replicas) != 3 {
			t.Errorf("got %s (%s), want %s of 3", v.Health, v.Summary, want)
		}
	}
}

func TestAClusterThatRefusesWritesIsNotHealthy(t *testing.T) {
	for want, harm := range map[string]func(*Report){
		"degraded: 1 of 1 replicas voting; the store is full":           func(r *Report) { r.Fullness = 1 },
		"degraded: 1 of 1 replicas voting; there is no room for client": func(r *Report) { r.RefusesNewSessions = true },
		"not ready: log_full: its log is full until a checkpoint is saved\nunavailable: 0 of 1 replicas voting, 1 stalled": func(r *Report) {
			r.Ready, r.NotReady = false, health.LogFull
		},
	} {
		report := voter(0, 5)
		harm(report)
		var got strings.Builder
		if Combine([]Answer{{Report: report}}).WriteTable(&got); !strings.Contains(got.String(), want) {
			t.Errorf("got\n%s\nwant %s", &got, want)
		}
	}
}

func TestSampleMarksACheckpointThatBeganAndEndedWithinIt(t *testing.T) {
	before := replica.Status{CommandsFast: 10, CommandsOOM: 1, Checkpoints: 3}
	after := replica.Status{CommandsFast: 25, CommandsOOM: 2, CommandsShed: 4, Checkpoints: 4, Ready: true}
	if s := between(before, after, time.Now()); !s.Checkpoint || s.Fast != 15 || s.Failed != 5 || s.Steady {
		t.Errorf("got %+v", s)
	}
}

func TestRecorderKeepsOnlyTheNewestSamples(t *testing.T) {
	r := NewRecorder(func() replica.Status { return replica.Status{} }, "")
	for second := range int64(1000) {
		r.keep(Sample{UnixSeconds: second}, Waits{})
	}
	for asked, want := range map[int]int{-1: 0, 0: 0, 2: 2, 1e6: keptSamples} {
		got := r.Report(asked).Samples
		if len(got) != want || want > 0 && got[want-1].UnixSeconds != 999 {
			t.Errorf("asked for %d and got %d samples; want the newest %d", asked, len(got), want)
		}
	}
}
