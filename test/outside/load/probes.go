package load

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A probe charges one counter, one bucket and one window, which all processes share.
type probe struct {
	process               int
	sent, done            time.Duration
	count, bucket, window string // the replies
	complaint             string // the whole text of count, if that is an error
}

const (
	probeCommands = "INCR $|TH.TAKE $-bucket 1 100 1000 BURST 10|TH.WINDOW $-window 1 20 250"
	bucketRate    = 100 // a second
	bucketBurst   = 10
	windowPeriod  = 250 * time.Millisecond

	// An edge promises a reply or an error in about five seconds.
	edgeHorizon = 8 * time.Second
)

func (p probe) answered() bool { return history.IsInt(p.count) }

// A Stretch is a time in which some processes were to behave in one way.
type Stretch struct {
	From, To  time.Duration
	Processes []int
	Promises  []int
}

func (s Stretch) covers(process int, sent, done time.Duration) bool {
	return s.From < sent && done < s.To && slices.Contains(s.Processes, process)
}

// Probes is the record of all probes, and of what the faults lead us to expect of them.
type Probes struct {
	mu       sync.Mutex
	all      []probe // in the order of their replies
	pages    []firstPage
	silences []Stretch
	calms    []Stretch
}

// ExpectSilence notes that some processes could reach no majority, and so must have answered nothing.
func (ps *Probes) ExpectSilence(s Stretch) { ps.silences = append(ps.silences, s) }

// ExpectNoErrors notes that callers of some processes must have noticed nothing. Only a timed round judges that.
func (ps *Probes) ExpectNoErrors(s Stretch) { ps.calms = append(ps.calms, s) }

func (ld *Load) probe(conn *talk.Conn) {
	p := probe{process: conn.Process, sent: ledger.Now()}
	conn.Send(talk.Commands(probeCommands, "probe")...)
	if p.count = conn.Read(); talk.IsError(p.count) {
		p.complaint = conn.Text
	}
	p.bucket, p.window = conn.Read(), conn.Read()
	ld.Probes.mu.Lock()
	p.done = ledger.Now()
	ld.Probes.all = append(ld.Probes.all, p)
	ld.Probes.mu.Unlock()
	if ld.Timed && slices.Contains(cluster.Edges, p.process) && ld.cluster.Disturbed(p.process) < p.sent-25*time.Second {
		ld.ledger.Of(34).Expect(p.done-p.sent < edgeHorizon, "edge %d gave no reply in %v", p.process, edgeHorizon)
	}
}

func (ps *Probes) doneSince(t time.Duration) []probe {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	first, _ := slices.BinarySearchFunc(ps.all, t, func(p probe, t time.Duration) int { return cmp.Compare(p.done, t) })
	return ps.all[first:]
}

// AnswersSince counts the probes that were sent to a process after some time, and answered.
func (ps *Probes) AnswersSince(process int, t time.Duration) (answers int) {
	for _, p := range ps.doneSince(t) {
		if p.process == process && p.sent > t && p.answered() {
			answers++
		}
	}
	return answers
}

// AnsweredSince is true if there is any such.
func (ps *Probes) AnsweredSince(process int, t time.Duration) bool {
	return ps.AnswersSince(process, t) > 0
}

// LongestGap is the longest that a process has gone without an answer since some time.
func (ps *Probes) LongestGap(process int, last time.Duration) (gap time.Duration) {
	for _, p := range ps.doneSince(last) {
		if p.process == process && p.answered() {
			gap, last = max(gap, p.done-last), p.done
		}
	}
	return max(gap, ledger.Now()-last)
}

func (ps *Probes) judge(l *ledger.Ledger, config Config) {
	ps.judgeCounter(l)
	for _, p := range ps.all {
		ps.judgeSilence(l, p.process, p.sent, p.done, p.answered(), p)
	}
	for _, p := range ps.pages {
		ps.judgeSilence(l, p.process, p.sent, p.done, p.answered, p)
	}
	if !config.Timed {
		return
	}
	for _, p := range ps.all {
		ps.judgeCalm(l, p.process, p.sent, p.done, p.count, p)
	}
	ps.judgeBucket(l, config.Tolerance)
	ps.judgeWindow(l, config.Tolerance)
}

func (ps *Probes) judgeSilence(l *ledger.Ledger, process int, sent, done time.Duration, answered bool, request any) {
	for _, s := range ps.silences {
		if s.covers(process, sent, sent) {
			l.Of(s.Promises...).Expect(!answered || done >= s.To, "this was answered without a majority: %+v", request)
		}
	}
}

func (ps *Probes) judgeCalm(l *ledger.Ledger, process int, sent, done time.Duration, reply string, request any) {
	for _, s := range ps.calms {
		if s.covers(process, sent, done) {
			l.Of(s.Promises...).Expect(!isUnavailable(reply), "a caller noticed the fault: %+v", request)
		}
	}
}

// judgeCounter wants each number given out once, and none after a greater one.
func (ps *Probes) judgeCounter(l *ledger.Ledger) {
	answered := slices.DeleteFunc(slices.Clone(ps.all), func(p probe) bool { return !p.answered() })
	slices.SortFunc(answered, func(a, b probe) int { return history.Int(a.count) - history.Int(b.count) })
	var lastSent time.Duration // of those with smaller numbers
	for i, p := range answered {
		repeated := i > 0 && p.count == answered[i-1].count
		l.Of(7, 93).Expect(!repeated && p.done >= lastSent, "INCR gave a number twice, or went back: %+v", p)
		lastSent = max(lastSent, p.sent)
	}
}

// judgeBucket wants the grants of any stretch of time to fit the rate.
func (ps *Probes) judgeBucket(l *ledger.Ledger, tolerance time.Duration) {
	granted := slices.DeleteFunc(slices.Clone(ps.all), func(p probe) bool { return !strings.HasPrefix(p.bucket, "[ 1") })
	for i, first := range granted {
		from, fits := first.sent, true
		for before, p := range granted[i:min(len(granted), i+1000)] {
			from = min(from, p.sent)
			fits = fits && float64(before+1) <= bucketBurst+bucketRate*(p.done-from+2*tolerance).Seconds()
		}
		l.Of(21).Expect(fits, "a bucket granted too much from %v on", first.sent)
	}
}

// judgeWindow wants each place in a window granted once, and each window to end on the calendar's beat.
func (ps *Probes) judgeWindow(l *ledger.Ledger, tolerance time.Duration) {
	type place struct {
		window    time.Duration
		remaining string
	}
	taken := map[place]bool{}
	for _, p := range ps.all {
		doubt := (p.done-p.sent)/2 + tolerance
		if !strings.HasPrefix(p.window, "[ 1") || 2*doubt >= windowPeriod {
			continue // or we cannot tell which window it was
		}
		words := strings.Fields(p.window)
		end := time.Duration(ledger.Calendar((p.sent+p.done)/2).UnixNano()) + time.Duration(history.Int(words[4]))*time.Millisecond
		at := place{end.Round(windowPeriod), words[2]}
		l.Of(21).Expect(!taken[at], "a window granted one place twice: %+v", p)
		l.Of(95).Expect((end-at.window).Abs() <= doubt, "a window ends %v off its time: %+v", end-at.window, p)
		taken[at] = true
	}
}
