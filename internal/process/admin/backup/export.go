package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Export says what to write.
type Export struct {
	// JSON asks for JSON lines instead of CSV.
	JSON bool
	// Prefix leaves out the keys that do not begin with it.
	Prefix string
	// continued leaves out the line that names the columns.
	continued bool
}

// row is a key, an open hold, a period in a key's books, or a part of an account. The rest of a backup (sessions, TH.ONCE ids)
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

	// Database is left out if it is the first.
	Database int `json:"database,omitempty"`
	// Items are a string, a list's or a set's elements, a hash's fields each before its value,
	// or a sorted set's members each before its score. An account's are its fields, each before its value.
	Items []string `json:"items,omitempty"`

	// JSON strings cannot carry arbitrary bytes, and would merge two such keys.
	KeyBase64   []byte   `json:"key_base64,omitempty"`
	HoldBase64  []byte   `json:"hold_base64,omitempty"`
	ItemsBase64 [][]byte `json:"items_base64,omitempty"`
}

// Write writes a row for each key and each open hold, in no order. Its output
// is complete only if it returns no error.
func (x Export) Write(w io.Writer, backup io.Reader, progress Progress) (Summary, error) {
	b, err := open(backup)
	if err != nil {
		return Summary{}, err
	}
	out := bufio.NewWriterSize(w, 64<<10)
	write := jsonLines(out)
	if !x.JSON {
		write = csvLines(out, !x.continued)
	}
	writeEntry := func(e *entry.Entry) error {
		if r, ok := rowOf(e); ok {
			return write(r)
		}
		return writeBooks(e, write)
	}
	held := heldCounters{write: writeEntry, waiting: map[string]*entry.Entry{}, longKeys: map[record.KeyDigest][]byte{}}
	wanted := func(key []byte) bool {
		_, name := command.SplitKey(key)
		return bytes.HasPrefix(name, []byte(x.Prefix)) && !(&entry.Entry{Key: key}).HasLeft(b.ownership)
	}
	large := largeCollections{write: held.add, waiting: map[string]*largeCollection{}}
	cut, summary, err := b.read(progress, func(e *entry.Entry, hasLeft bool) error {
		if isOfAccounts(e) && !hasLeft {
			return x.writeAccounts(e, b.clock, write)
		}
		held.noteJointHold(e)
		if _, name := command.SplitKey(e.Key); hasLeft || !bytes.HasPrefix(name, []byte(x.Prefix)) {
			return nil
		}
		if e.Kind == record.KindSliding {
			e.Amount = e.SlidingUse(b.clock)
		}
		return large.add(e)
	})
	if err == nil {
		err = cmp.Or(held.finish(cut.Clock, wanted), large.finish())
	}
	if err != nil {
		return summary, err
	}
	return summary, out.Flush()
}

const milliseconds = "2006-01-02T15:04:05.000Z"

// writeBooks writes a row for each period, if the entry is a key's books.
func writeBooks(e *entry.Entry, write func(row) error) (err error) {
	key, isBooks := command.BooksOf(e.Key)
	if database, name := command.SplitKey(key); isBooks {
		for end, used := range e.Periods {
			err = cmp.Or(err, write(row{Key: string(name), Database: database, Kind: "books", Value: json.Number(strconv.FormatInt(used, 10)), Expires: utc(end).Format(milliseconds)}))
		}
	}
	return err
}

func rowOf(e *entry.Entry) (r row, ok bool) {
	database, name := command.SplitKey(e.Key)
	r = row{Key: string(name), Database: database, Kind: e.Kind.String(), Hold: string(e.Hold)}
	if e.ExpiresMs != 0 {
		r.Expires = time.UnixMilli(e.ExpiresMs).UTC().Format(milliseconds)
	}
	if parkedMs := e.DebtMarks.ParkedMs; parkedMs != 0 && !e.Balance.Less(int128.Int{}) { // a lapse has ended its debt
		r.Expires = time.UnixMilli(parkedMs).UTC().Format(milliseconds)
	}
	switch e.Kind {
	case record.KindCounter:
		r.Value = json.Number(e.Balance.String())
	case record.KindString, record.KindHash, record.KindList, record.KindSortedSet, record.KindSet:
		r.Items = script.Items(e.Kind, e.Data)
	case record.KindWindow, record.KindSliding, record.KindHold:
		r.Value = json.Number(strconv.FormatInt(e.Amount, 10))
		r.Expires = utc(e.Deadline).Format(milliseconds)
	case record.KindBucket:
		r.Expires = utc(e.Deadline).Format(milliseconds)
	default:
		return r, false
	}
	return r, true
}

func csvLines(out *bufio.Writer, named bool) func(row) error {
	w := csv.NewWriter(out) // adopts out as its buffer, so flushing out is enough
	if named {
		w.Write([]string{"key", "kind", "value", "hold", "expires"})
	}
	return func(r row) error {
		if r.Items != nil {
			r.Value = json.Number(itemsCell(r))
		}
		if r.Database != 0 { // the columns are fixed, and readers that know only the first database pass these by
			r.Kind += "@" + strconv.Itoa(r.Database)
		}
		return w.Write([]string{r.Key, r.Kind, string(r.Value), r.Hold, r.Expires})
	}
}

// itemsCell is a string as it is, or else the items as a line of CSV of their own.
func itemsCell(r row) string {
	if r.Kind == record.KindString.String() {
		return r.Items[0]
	}
	var line strings.Builder
	csv.NewWriter(&line).WriteAll([][]string{r.Items})
	return strings.TrimSuffix(line.String(), "\n")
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
		if slices.ContainsFunc(r.Items, func(item string) bool { return !utf8.ValidString(item) }) {
			for _, item := range r.Items {
				r.ItemsBase64 = append(r.ItemsBase64, []byte(item))
			}
			r.Items = nil
		}
		return encoder.Encode(r)
	}
}
