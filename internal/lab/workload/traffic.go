package workload

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"
)

const (
	// Deadline is how long a gateway waits, as Envoy does by default.
	Deadline  = 20 * time.Millisecond
	stepNanos = int64(100 * time.Millisecond)
	// maxExamples caps the errors and wrong answers that are quoted.
	maxExamples = 8
)

// Step counts how a set of requests ended: those of one stream, or those that
// fell due in one tenth of a second.
type Step struct {
	// Waits are of the right answers, of which Late came after the Deadline.
	Waits  Histogram `json:"waits"`
	Late   int64     `json:"late,omitempty"`
	Failed int64     `json:"failed,omitempty"`
}

func (s *Step) add(wait int64, answered bool) {
	if !answered {
		s.Failed++
		return
	}
	s.Waits.add(wait)
	s.Late += bit(wait > int64(Deadline))
}

func (s *Step) merge(o *Step) {
	s.Waits.merge(&o.Waits)
	s.Late += o.Late
	s.Failed += o.Failed
}

func (s *Step) reset() {
	clear(s.Waits.Counts)
	s.Late, s.Failed = 0, 0
}

// StreamTraffic is one stream's part of the Traffic.
type StreamTraffic struct {
	Step
	Books [auditGroups]Books `json:"books"`
	// Requests are for a stream of accounts, whose Books have the tokens.
	Requests [auditGroups]Books `json:"requests,omitzero"`
}

// Traffic is what became of the requests. Times are Unix nanoseconds.
type Traffic struct {
	Start    int64           `json:"start"`
	End      int64           `json:"end"`
	Timeline []Step          `json:"timeline"`
	Streams  []StreamTraffic `json:"streams"`
	// Heard has, for each step, a bit for each millisecond in which an answer came.
	Heard [][2]uint64 `json:"heard"`
	// LongestWait includes the requests that failed in the end.
	LongestWait int64 `json:"longest_wait"`
	// Lateness is how long after their time the generator got to requests.
	Lateness Histogram `json:"lateness"`
	// Unread is how long replies may have lain in its sockets, at the most.
	Unread Histogram `json:"unread"`

	Failures map[string]int64 `json:"failures,omitempty"`
	Errors   []string         `json:"errors,omitempty"`
	Wrong    int64            `json:"wrong"`
	Wrongs   []string         `json:"wrongs,omitempty"`
	// Unknown counts the attempts that may or may not have run.
	Unknown    int64 `json:"unknown"`
	Retries    int64 `json:"retries"`
	Reconnects int64 `json:"reconnects"`
}

// grown returns the element at i, extending the slice to reach it.
func grown[T any](s *[]T, i int) *T {
	if i >= len(*s) {
		*s = append(*s, make([]T, i+1-len(*s))...)
	}
	return &(*s)[i]
}

func (t *Traffic) add(stream int, due, wait int64, failure string) {
	grown(&t.Timeline, int((due-t.Start)/stepNanos)).add(wait, failure == "")
	t.Streams[stream].add(wait, failure == "")
	t.LongestWait = max(t.LongestWait, wait)
	if failure != "" {
		t.fail(failure, 1)
		return
	}
	ms := (due + wait - t.Start) / 1e6
	grown(&t.Heard, int(ms/100))[ms%100/64] |= 1 << (ms % 100 % 64)
}

func (t *Traffic) fail(why string, count int64) {
	if t.Failures == nil {
		t.Failures = map[string]int64{}
	}
	t.Failures[why] += count
}

// example keeps the first error of each kind.
func (t *Traffic) example(text []byte) {
	code, _, _ := bytes.Cut(text, []byte(" "))
	if len(t.Errors) < maxExamples && !slices.ContainsFunc(t.Errors, func(e string) bool { return strings.HasPrefix(e, string(code)) }) {
		t.Errors = append(t.Errors, string(text))
	}
}

func (t *Traffic) wrong(format string, args ...any) {
	if t.Wrong++; len(t.Wrongs) < maxExamples {
		t.Wrongs = append(t.Wrongs, fmt.Sprintf(format, args...))
	}
}

func (t *Traffic) merge(o *Traffic) {
	if o.Start == 0 {
		return
	} else if t.Start == 0 {
		t.Start = o.Start
	}
	t.mergeTimeline(o)
	for i := range o.Streams {
		mine := grown(&t.Streams, i)
		mine.merge(&o.Streams[i].Step)
		for group := range auditGroups {
			mine.Books[group].merge(o.Streams[i].Books[group])
			mine.Requests[group].merge(o.Streams[i].Requests[group])
		}
	}
	for why, count := range o.Failures {
		t.fail(why, count)
	}
	for _, text := range o.Errors {
		t.example([]byte(text))
	}
	t.Lateness.merge(&o.Lateness)
	t.Unread.merge(&o.Unread)
	t.End, t.LongestWait = max(t.End, o.End), max(t.LongestWait, o.LongestWait)
	t.Wrongs = append(t.Wrongs, o.Wrongs[:min(len(o.Wrongs), maxExamples-len(t.Wrongs))]...)
	t.Wrong += o.Wrong
	t.Unknown += o.Unknown
	t.Retries += o.Retries
	t.Reconnects += o.Reconnects
}

func (t *Traffic) mergeTimeline(o *Traffic) {
	if earlier := (t.Start - o.Start) / stepNanos; earlier > 0 {
		t.Start = o.Start
		t.Timeline, t.Heard = append(make([]Step, earlier), t.Timeline...), append(make([][2]uint64, earlier), t.Heard...)
	}
	offset := int((o.Start - t.Start) / stepNanos)
	for i := range o.Timeline {
		grown(&t.Timeline, offset+i).merge(&o.Timeline[i])
	}
	for i, heard := range o.Heard {
		mine := grown(&t.Heard, offset+i)
		mine[0], mine[1] = mine[0]|heard[0], mine[1]|heard[1]
	}
}

// thinned is a copy with a coarser timeline, for runs with very many
// generators. Both changes can only make the merged figures look worse.
func (t Traffic) thinned() Traffic {
	t.Timeline, t.Heard = slices.Clone(t.Timeline), slices.Clone(t.Heard)
	for i := range t.Timeline {
		t.Timeline[i].Waits = t.Timeline[i].Waits.coarsened()
	}
	// One answer a step is kept, at a place that differs among generators.
	turn := int(t.LongestWait % 64)
	for i, heard := range t.Heard {
		half := (i + turn) % 2
		rotated := bits.RotateLeft64(heard[half], -turn)
		t.Heard[i] = [2]uint64{}
		t.Heard[i][half] = bits.RotateLeft64(rotated&-rotated, turn)
	}
	return t
}

// longestGap finds the longest run of whole milliseconds without an answer.
func (t *Traffic) longestGap() (lengthMs, atMs int64) {
	var silent int64
	for ms := range (t.End - t.Start) / 1e6 {
		if step := int(ms / 100); step < len(t.Heard) && t.Heard[step][ms%100/64]>>(ms%100%64)&1 == 1 {
			silent = 0
		} else if silent++; silent > lengthMs {
			lengthMs, atMs = silent, ms+1-silent
		}
	}
	return lengthMs, atMs
}
