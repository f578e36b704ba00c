package check

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

// Finding is a group of keys, or a customer, that did not pass.
type Finding struct {
	Key string `json:"key"`
	Why string `json:"why"`
	// Ops are the commands around the trouble.
	Ops []string `json:"ops,omitempty"`
}

func (f Finding) String() string {
	return strings.Join(append([]string{fmt.Sprintf("key %q: %s", f.Key, f.Why)}, f.Ops...), "\n    ")
}

// Report is the verdict on a recording.
type Report struct {
	Commands int64 `json:"commands"`
	// Lost commands may have run. Rejected ones got an error and did not.
	Lost     int64 `json:"lost"`
	Rejected int64 `json:"rejected"`
	Keys     int64 `json:"keys"`
	// Customers are those of accounts.
	Customers int64 `json:"customers"`
	// Unread counts the keys with a blind add that no later reply looked at.
	// Nothing shows whether those adds were kept.
	Unread int64 `json:"unread_keys"`
	// Steps is the most that a search which reached a verdict took without
	// getting further. It shows how much of Options.Patience was needed.
	Steps int `json:"steps"`
	// Wrong and Undecided count groups of keys. The first few are described.
	Wrong      int64     `json:"wrong"`
	Undecided  int64     `json:"undecided"`
	Violations []Finding `json:"violations,omitempty"`
	Doubts     []Finding `json:"doubts,omitempty"`
}

const maxFindings = 10

// The two ways not to pass.
var (
	ErrWrong     = errors.New("the recording is wrong")
	ErrUndecided = errors.New("the recording could not be decided")
)

// Err is nil for a pass, and otherwise wraps ErrWrong or ErrUndecided.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%w in %d groups of keys, such as %v", ErrWrong, r.Wrong, r.Violations[0])
	case r.Undecided > 0:
		return fmt.Errorf("%w in %d groups of keys, such as %v", ErrUndecided, r.Undecided, r.Doubts[0])
	}
	return nil
}

func (r *Report) violate(f Finding) { r.merge(Report{Wrong: 1, Violations: []Finding{f}}) }
func (r *Report) doubt(f Finding)   { r.merge(Report{Undecided: 1, Doubts: []Finding{f}}) }

func (r *Report) merge(o Report) {
	r.Commands += o.Commands
	r.Lost += o.Lost
	r.Rejected += o.Rejected
	r.Keys += o.Keys
	r.Customers += o.Customers
	r.Unread += o.Unread
	r.Steps = max(r.Steps, o.Steps)
	r.Wrong += o.Wrong
	r.Undecided += o.Undecided
	r.Violations = append(r.Violations, o.Violations[:min(len(o.Violations), maxFindings-len(r.Violations))]...)
	r.Doubts = append(r.Doubts, o.Doubts[:min(len(o.Doubts), maxFindings-len(r.Doubts))]...)
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	for _, f := range r.Violations {
		fmt.Fprintln(w, "WRONG:", f)
	}
	for _, f := range r.Doubts {
		fmt.Fprintln(w, "UNDECIDED:", f)
	}
	fmt.Fprintf(w, "%d commands on %d keys; %d had no outcome, and %d were rejected\n", r.Commands, r.Keys, r.Lost, r.Rejected)
	if r.Customers > 0 {
		fmt.Fprintf(w, "they include those of %d customers' accounts\n", r.Customers)
	}
	if r.Unread > 0 {
		fmt.Fprintf(w, "%d keys were not read after their last add, so nothing shows that it was kept\n", r.Unread)
	}
	if r.Err() == nil {
		fmt.Fprintln(w, "PASS: linearizable, and every acknowledged charge that was read back counts exactly once")
	} else {
		fmt.Fprintf(w, "FAIL: %d groups of keys are wrong, and %d undecided\n", r.Wrong, r.Undecided)
	}
}
