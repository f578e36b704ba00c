package workload

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// Result is the raw outcome of some steps of a run, by some of its generators.
type Result struct {
	Spec       Spec   `json:"spec"`
	RunID      string `json:"run_id"`
	Generators int    `json:"generators"`
	Depth      int    `json:"depth,omitempty"`
	Echo       bool   `json:"echo,omitempty"`

	// Senders are the generators whose Traffic this is, and Starts has when each began. One may have sent several times.
	Senders []int   `json:"senders,omitempty"`
	Starts  []int64 `json:"starts,omitempty"`
	Traffic Traffic `json:"traffic"`
	// Opening and Closing have a tally for each stream.
	Opening []Tally  `json:"opening,omitempty"`
	Closing []Tally  `json:"closing,omitempty"`
	Samples []Sample `json:"samples,omitempty"`
	Marks   []Mark   `json:"marks,omitempty"`
	Events  *Feed    `json:"events,omitempty"`
}

// Mark is an event to show on the timeline.
type Mark struct {
	UnixMs int64  `json:"unix_ms"`
	Label  string `json:"label"`
}

// ParseMarks reads lines of a Unix time in seconds and a label, such as those
// written by: echo "$(date +%s.%N) kill replica 2".
func ParseMarks(text string) (marks []Mark, err error) {
	for line := range strings.Lines(text) {
		when, label, _ := strings.Cut(strings.TrimSpace(line), " ")
		if when == "" {
			continue
		}
		seconds, err := strconv.ParseFloat(when, 64)
		if err != nil {
			return nil, fmt.Errorf("the mark %q does not start with a Unix time in seconds", line)
		}
		marks = append(marks, Mark{int64(seconds * 1000), label})
	}
	return marks, nil
}

// Merge adds another part of the same run. The zero Result accepts any.
func (r *Result) Merge(o *Result) error {
	if r.RunID == "" || len(r.Senders) == 0 && len(o.Senders) > 0 && r.sameKeys(o) {
		r.Spec, r.RunID, r.Generators, r.Depth, r.Echo = o.Spec, o.RunID, o.Generators, o.Depth, o.Echo
	}
	if !r.sameKeys(o) {
		return fmt.Errorf("it is from run %s of %s, with other keys than run %s of %s", o.RunID, o.Spec.Name, r.RunID, r.Spec.Name)
	}
	for i, sender := range o.Senders {
		start := *grown(&o.Starts, i) // which the files of 0.3 lack
		for j := range r.Senders {
			if r.Senders[j] == sender && *grown(&r.Starts, j) == start {
				return fmt.Errorf("generator %d's traffic is there twice", sender)
			}
		}
	}
	r.Senders, r.Starts = append(r.Senders, o.Senders...), append(r.Starts, o.Starts...)
	r.Samples, r.Marks = append(r.Samples, o.Samples...), append(r.Marks, o.Marks...)
	if r.Events == nil { // each consumer sees them all
		r.Events = o.Events
	}
	r.Traffic.merge(&o.Traffic)
	for i := range o.Opening {
		grown(&r.Opening, i).merge(&o.Opening[i])
	}
	for i := range o.Closing {
		grown(&r.Closing, i).merge(&o.Closing[i])
	}
	return nil
}

// wholeSenders counts the generators that have sent as often as any other.
func (r *Result) wholeSenders() (count int) {
	times, most := map[int]int{}, 0
	for _, sender := range r.Senders {
		times[sender]++
		most = max(most, times[sender])
	}
	for _, each := range times {
		count += int(bit(each == most))
	}
	return count
}

func (r *Result) sameKeys(o *Result) bool {
	return (r.RunID == o.RunID || r.Echo && o.Echo) && slices.EqualFunc(r.Spec.Streams, o.Spec.Streams, func(a, b Stream) bool {
		a.Weight, b.Weight = 0, 0
		return reflect.DeepEqual(a, b)
	})
}

// thinAbove is the number of generators above which their files are thinned.
const thinAbove = 100

// Save writes the result as gzipped JSON.
func (r Result) Save(path string) error {
	if r.Generators > thinAbove && len(r.Senders) == 1 {
		r.Traffic = r.Traffic.thinned()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(file, gzip.BestCompression) // The level is valid.
	return errors.Join(json.NewEncoder(z).Encode(r), z.Close(), file.Close())
}

// LoadResult reads what Save wrote.
func LoadResult(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := &Result{}
	z, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(z).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a file from bench --out: %w", path, err)
	}
	return r, nil
}
