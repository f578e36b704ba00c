package backup

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Export says what to write.
type Export struct {
	// JSON asks for JSON lines instead of CSV.
	JSON bool
	// Prefix leaves out the keys that do not begin with it.
	Prefix string
}

// row is a key or an open hold. The rest of a backup (sessions, TH.ONCE ids)
// means nothing outside the cluster.
type row struct {
	Key  string `json:"key,omitempty"`
	Kind string `json:"kind"`
	// Value is a counter's balance, what a window has used, or what a hold
	// holds. It is text because a counter may be wider than 64 bits.
	Value json.Number `json:"value,omitempty"`
	Hold  string      `json:"hold,omitempty"`
	// Expires is when a counter or a hold lapses, a window ends or a bucket is full.
	Expires string `json:"expires,omitempty"`

	// JSON strings cannot carry arbitrary bytes, and would merge two such keys.
	KeyBase64  []byte `json:"key_base64,omitempty"`
	HoldBase64 []byte `json:"hold_base64,omitempty"`
}

// Write writes a row for each key and each open hold, in no order. Its output
// is complete only if it returns no error.
func (x Export) Write(w io.Writer, backup io.Reader, progress Progress) (Summary, error) {
	out := bufio.NewWriterSize(w, 64<<10)
	write := jsonLines(out)
	if !x.JSON {
		write = csvLines(out)
	}
	writeEntry := func(e *quota.Entry) error {
		if r, ok := rowOf(e); ok {
			return write(r)
		}
		return nil
	}
	// A counter with holds waits for them, since its entry leaves them in its balance.
	waiting := map[string]*quota.Entry{}
	_, summary, err := read(backup, progress, func(e *quota.Entry) error {
		switch counter := waiting[string(e.Key)]; {
		case !bytes.HasPrefix(e.Key, []byte(x.Prefix)):
			return nil
		case e.Kind == quota.EntryCounter && e.Generation != 0:
			kept := *e
			kept.Key = bytes.Clone(e.Key)
			waiting[string(e.Key)] = &kept
			return nil
		case e.Kind == quota.EntryHold && counter != nil:
			if e.Deadline <= counter.Time {
				return nil // it has come back already
			}
			counter.Balance = counter.Balance.Plus(-e.Amount)
		}
		return writeEntry(e)
	})
	for _, counter := range waiting {
		if err == nil {
			err = writeEntry(counter)
		}
	}
	if err != nil {
		return summary, err
	}
	return summary, out.Flush()
}

func rowOf(e *quota.Entry) (r row, ok bool) {
	const milliseconds = "2006-01-02T15:04:05.000Z"
	r = row{Key: string(e.Key), Kind: e.Kind.String(), Hold: string(e.Hold)}
	switch e.Kind {
	case quota.EntryCounter:
		r.Value = json.Number(e.Balance.String())
		if e.ExpiresMs != 0 {
			r.Expires = time.UnixMilli(e.ExpiresMs).UTC().Format(milliseconds)
		}
	case quota.EntryWindow, quota.EntryHold:
		r.Value = json.Number(strconv.FormatInt(e.Amount, 10))
		r.Expires = utc(e.Deadline).Format(milliseconds)
	case quota.EntryBucket:
		r.Expires = utc(e.Deadline).Format(milliseconds)
	default:
		return r, false
	}
	return r, true
}

func csvLines(out *bufio.Writer) func(row) error {
	w := csv.NewWriter(out) // adopts out as its buffer, so flushing out is enough
	w.Write([]string{"key", "kind", "value", "hold", "expires"})
	return func(r row) error {
		return w.Write([]string{r.Key, r.Kind, string(r.Value), r.Hold, r.Expires})
	}
}

func jsonLines(out io.Writer) func(row) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return func(r row) error {
		if !utf8.ValidString(r.Key) {
			r.Key, r.KeyBase64 = "", []byte(r.Key)
		}
		if !utf8.ValidString(r.Hold) {
			r.Hold, r.HoldBase64 = "", []byte(r.Hold)
		}
		return encoder.Encode(r)
	}
}
