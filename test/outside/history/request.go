// Package history judges what clients sent to a few keys, and what they got back. It looks for
// one order of the requests in which a model of the commands gives every reply that was recorded.
//
// The model is written from docs/reference alone. Replies are text, with a space between words:
// "OK", "nil", "[ 1 70 ]", or "-WRONGTYPE" for an error.
package history

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An Outcome is what a reply says of whether its request ran.
type Outcome string

const (
	Answered Outcome = "answered" // it ran, before the reply
	Refused  Outcome = "refused"  // it did not run, and never may
	Unknown  Outcome = "unknown"  // it may run once, at any later time
)

// Two replies come from the client itself.
const (
	Unsent = "-UNSENT" // there was no connection
	Lost   = "-LOST"   // the connection broke, or the client gave up
)

// OutcomeOf reads a reply as docs/reference/errors.md says to.
func OutcomeOf(reply string) Outcome {
	switch reply {
	case "-TRYAGAIN", "-LOADING", "-CLUSTERDOWN", "-OOM", Unsent:
		return Refused
	case "-UNKNOWN", Lost:
		return Unknown
	}
	return Answered
}

// A Form is the way in which a request's commands are sent.
type Form string

const (
	Plain         Form = "plain"
	Multi         Form = "multi"
	Watch         Form = "watch" // WATCH of one key
	Script        Form = "script"
	RoamingScript Form = "roaming-script" // it declares one of its keys at most
	FailingScript Form = "failing-script" // it ends with an error of its own, and its writes stay
	EndlessScript Form = "endless-script" // it passes its limit of work, and must write nothing
	HTTP          Form = "http"
	GRPC          Form = "grpc" // a debit, whose reply is only 1 or 0
	GoClient      Form = "go"
	Backup        Form = "backup"
)

// A Request is one exchange with the store.
type Request struct {
	ID       int
	Form     Form
	Commands [][]string
	Keys     []string   // with ids; a watched key is first
	WatchID  int        `json:",omitempty"` // joins a WATCH and its EXEC
	After    []int      `json:",omitempty"` // the requests that were pipelined before it on its keys, and ran
	Restored []*Request `json:",omitempty"` // for a backup, what a cluster that was restored from it answered

	Process    int
	Sent, Done time.Duration
	Outcome    Outcome
	Reply      string
	Error      string `json:",omitempty"` // in full
	Hurried    bool   `json:",omitempty"` // it named a deadline, was in a long pipeline or met a full share, so a refusal is no surprise
}

// OnlyReads is true of a request that can change nothing.
func (r *Request) OnlyReads() bool {
	return r.WatchID == 0 && !slices.ContainsFunc(r.Commands, func(c []string) bool { return !commands[c[0]].onlyReads })
}

func (r *Request) String() string {
	return fmt.Sprintf("#%d, %s %.60v at process %d, from %v to %v: %s %s", r.ID, r.Form, r.Commands, r.Process, r.Sent, r.Done, r.Reply, r.Error)
}

// Array is the reply that holds these replies.
func Array(items ...string) string {
	return strings.Join(slices.Concat([]string{"["}, items, []string{"]"}), " ")
}

// Word stands for a string in a reply. A long one is cut down to its beginning, length and checksum.
func Word(s string) string {
	if len(s) <= 40 {
		return s
	}
	return fmt.Sprintf("%.8s#%d#%x", s, len(s), crc32.ChecksumIEEE([]byte(s)))
}

// Int reads a number, or gives 0.
func Int(s string) int {
	n, _ := strconv.Atoi(s)
	return n
}

// IsInt is true of an integer in its shortest spelling, which is what the store takes for a counter.
func IsInt(s string) bool { return strconv.Itoa(Int(s)) == s }

// Bit is a truth value as a reply has it.
func Bit(b bool) string {
	if b {
		return "1"
	}
	return "0"
}

// Where the model cannot know a reply exactly, it uses these in place of words.
const (
	anyWord = "_"
	anyRest = "*"
)

func anyBetween(least, most int64) string { return fmt.Sprintf("~%d~%d", least, most) }

// fits compares the model's reply with a recorded one.
func fits(pattern, reply string) bool {
	for pattern != reply {
		var want, got string
		want, pattern, _ = strings.Cut(pattern, " ")
		got, reply, _ = strings.Cut(reply, " ")
		if want == anyRest {
			return true
		}
		if !wordFits(want, got) {
			return false
		}
	}
	return true
}

func wordFits(want, got string) bool {
	if bounds, isRange := strings.CutPrefix(want, "~"); isRange {
		least, most, _ := strings.Cut(bounds, "~")
		return IsInt(got) && Int(least) <= Int(got) && Int(got) <= Int(most)
	}
	return want == got || want == anyWord && got != ""
}
