package workload

import (
	"bytes"
	"encoding/xml"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const testStart = 1_800_000_000 * int64(time.Second)

// synthetic is a run with one request every so often, which waits as told.
func synthetic(length, every time.Duration, wait func(at time.Duration) time.Duration) *Result {
	r := &Result{RunID: "r", Generators: 1, Senders: []int{0}, Spec: Spec{Streams: make([]Stream, 1)}}
	r.Traffic = Traffic{Start: testStart, End: testStart + int64(length), Streams: make([]StreamTraffic, 1)}
	for at := time.Duration(0); at < length; at += every {
		r.Traffic.add(0, testStart+int64(at), int64(wait(at)), "")
	}
	return r
}

func TestTheWorstTenSecondsSlide(t *testing.T) {
	// The stall straddles 20 s, so fixed spans would each see half of it.
	from, to := 19800*time.Millisecond, 20220*time.Millisecond
	report := synthetic(40*time.Second, time.Millisecond, func(at time.Duration) time.Duration {
		if from <= at && at < to {
			return to - at
		}
		return 0
	}).Report()
	if report.WorstMissShare != 0.04 || report.LongestGapMs != 420 || report.LongestGapAt != 19.8 || report.LongestWaitMs != 420 {
		t.Errorf("missed %v, gap %d ms at %v, wait %v", report.WorstMissShare, report.LongestGapMs, report.LongestGapAt, report.LongestWaitMs)
	}
}

func TestWaitsSplitByWhatReplicasDid(t *testing.T) {
	r := synthetic(10*time.Second, time.Millisecond, func(at time.Duration) time.Duration {
		return time.Millisecond * time.Duration(1+4*bit(at/time.Second == 3))
	})
	sample := func(ms int64, replica, info string) {
		s := Sample{UnixMs: testStart/1e6 + ms, Replica: replica}
		s.parse("role:voter\r\n" + info)
		r.Samples = append(r.Samples, s)
	}
	sample(-50, "a", "commands_fast:100")
	sample(3000, "a", "commands_fast:100\r\ncheckpoint_active:1")
	sample(3990, "a", "commands_fast:190\r\ncommands_classic:10\r\ncheckpoint_id:7\r\ncheckpoint_digest:x\r\ncoordinator:1")
	sample(5000, "b", "checkpoint_id:7\r\ncheckpoint_digest:y")
	r.Marks = []Mark{{testStart/1e6 + 2000, "kill <2>"}}
	report := r.Report()
	if c := report.Conditions; len(c) != 2 || c[0].P99Ms > 1.04 || c[1].P50Ms < 5 || c[1].Seconds != 1 {
		t.Errorf("%+v", c)
	}
	if c := report.Cluster; c.FastShare != 0.9 || c.Checkpoints != 1 || report.Err() == nil || len(report.Marks) != 2 {
		t.Errorf("%+v, %v", c, report.Marks)
	}
	var err error
	for plot := xml.NewDecoder(bytes.NewReader(r.Plot())); err == nil; {
		_, err = plot.Token()
	}
	if err != io.EOF {
		t.Errorf("the plot: %v", err)
	}
}

func TestCheckpointsAreComparedWithinEachGroup(t *testing.T) {
	var r Result
	sample := func(replica, slots, digest string) {
		s := Sample{Replica: replica}
		s.parse("role:voter\r\ncheckpoint_id:7\r\nslots:" + slots + "\r\ncheckpoint_digest:" + digest)
		r.Samples = append(r.Samples, s)
	}
	sample("a0", "0-8191", "x")
	sample("a1", "0-8191", "x")
	sample("b0", "8192-16383", "y")
	sample("b1", "8192-16383", "y")
	if c := r.cluster(); c.Compared != 2 || len(c.Diverged) != 0 {
		t.Errorf("groups that each agree: %+v", c)
	}
	sample("b2", "8192-16383", "x")
	if c := r.cluster(); len(c.Diverged) != 1 {
		t.Errorf("a replica that differs from its group: %+v", c)
	}
}

func TestAThousandGeneratorsFitIn60MB(t *testing.T) {
	r := synthetic(100*time.Second, time.Second/300, func(time.Duration) time.Duration {
		return time.Duration(3e6 * math.Exp(0.6*rand.NormFloat64()))
	})
	r.Generators = 1000
	path := filepath.Join(t.TempDir(), "result")
	if err := r.Save(path); err != nil {
		t.Fatal(err)
	}
	info, _ := os.Stat(path)
	if 3*info.Size() > 60_000 {
		t.Errorf("a third of a five-minute run takes %d bytes", info.Size())
	}
}

func TestPercentilesRoundUpALittle(t *testing.T) {
	for ms := 0.1; ms < 1e5; ms *= 1.07 {
		var h Histogram
		h.add(int64(ms * 1e6))
		if got := h.quantileMs(0.99); got < ms || got > ms*1.032 {
			t.Fatalf("%v ms came back as %v", ms, got)
		}
	}
}

func TestZipfFollowsItsLaw(t *testing.T) {
	const keys, draws = 100_000, 500_000
	for _, exponent := range []float64{0, 0.6, 0.99} {
		z, random := newZipf(keys, exponent), rand.NewPCG(1, 2)
		counts, total := make([]float64, keys), 0.0
		for range draws {
			counts[z.rank(random.Uint64(), random.Uint64())]++
		}
		for rank := range keys {
			total += math.Pow(float64(rank+1), -exponent)
		}
		var got, want float64
		for rank, count := range counts {
			got, want = got+count/draws, want+math.Pow(float64(rank+1), -exponent)/total
			if math.Abs(got-want) > 0.003 {
				t.Fatalf("exponent %v: ranks up to %d have a share of %v, not %v", exponent, rank, got, want)
			}
		}
	}
}

func TestKeysMoveWithTheClock(t *testing.T) {
	stream := Stream{Weight: 1, Prefix: "k:", Keys: 1000, KeyBytes: 20, Zipf: 50, Ops: map[string]float64{"get": 1}}
	shifting, fresh := stream, stream
	shifting.ShiftEveryS, fresh.FreshEveryS = 2, 2
	for want, s := range map[int][]Stream{1: {stream}, 5: {shifting, fresh}} {
		for i := range s {
			source, seen := NewSource(Spec{Streams: s[i : i+1]}, "r"), map[string]bool{}
			for second := range int64(10) {
				var r Request
				source.SetTime(testStart + second*1e9)
				source.Next(&r)
				seen[string(source.AppendKey(nil, &r))] = true
			}
			if len(seen) != want {
				t.Errorf("%+v: the hottest key was %v", s[i], seen)
			}
		}
	}
}

func TestSlowdownIsJudgedOnlyOnAWholeRun(t *testing.T) {
	part := func(name string, p99Ms float64, failed int64) Summary {
		return Summary{Name: name, Requests: 1000, Failed: failed, P99Ms: p99Ms}
	}
	baseline, checkpoint, catchUp := part("baseline", 10, 0), part("checkpoint", 20, 10), part("catch-up", 15, 0)
	if err := (&Report{Conditions: []Summary{baseline, checkpoint, catchUp, part("replica down", 90, 0)}}).SlowdownErr(2); err != nil {
		t.Error(err)
	}
	for name, conditions := range map[string][]Summary{
		"a slow checkpoint":  {baseline, part("checkpoint", 20.5, 0), catchUp},
		"a slow catch-up":    {baseline, checkpoint, part("catch-up", 21, 0)},
		"a failing catch-up": {baseline, checkpoint, part("catch-up", 1, 11)},
		"no catch-up":        {baseline, checkpoint},
		"no baseline":        {checkpoint, catchUp},
	} {
		if (&Report{Conditions: conditions}).SlowdownErr(2) == nil {
			t.Errorf("a run with %s passed", name)
		}
	}
}

func TestASpoiledBaselinePassesNothing(t *testing.T) {
	judge := func(baseline Summary, p99Ms float64) error {
		baseline.Name, baseline.Requests = "baseline", 1000
		others := Summary{Requests: 1000, P99Ms: p99Ms}
		return (&Report{Conditions: []Summary{baseline, others.named("checkpoint"), others.named("catch-up")}}).SlowdownErr(2)
	}
	if err := judge(Summary{P99Ms: 10, UsualP99Ms: 9}, 18); err != nil {
		t.Error(err)
	}
	for name, err := range map[string]error{
		"that was slow throughout":    judge(Summary{P99Ms: 156, UsualP99Ms: 150, MissShare: 0.3}, 160),
		"with long stalls":            judge(Summary{P99Ms: 16, UsualP99Ms: 9}, 17),
		"that a short stall flatters": judge(Summary{P99Ms: 12, UsualP99Ms: 9}, 20),
		"slower than the rest":        judge(Summary{P99Ms: 17.9, UsualP99Ms: 17}, 12.7),
	} {
		if err == nil {
			t.Errorf("a run passed on a baseline %s", name)
		}
	}
}

func TestAStallDoesNotRaiseTheUsualP99(t *testing.T) {
	steps := make([]Step, 50)
	for i := range steps {
		wait := 5 * time.Millisecond
		if i < 20 {
			wait = 200 * time.Millisecond
		}
		steps[i].Waits.add(int64(wait))
	}
	if usual := usualP99Ms(steps); usual < 5 || usual > 5.2 {
		t.Errorf("with two slow seconds in five, it was %v ms", usual)
	}
}
