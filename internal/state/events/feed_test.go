package events

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

type disk map[string]string

func (d disk) save(name, value []byte) {
	if d[string(name)] = string(value); value == nil {
		delete(d, string(name))
	}
}

func (d disk) restart(t *testing.T, f *Feed, clock command.Time) *Feed {
	f.SaveLoose(d.save)
	copied, size := disk{}, 0
	for chunk := range uint32(3) {
		f.Copy(chunk, 3, copied.save)
	}
	loaded := NewFeed(f.leastBytes)
	loaded.AlertsShareRoom = f.AlertsShareRoom
	for name, value := range d {
		if size += len(name) + len(value) + 5; !Valid([]byte(name), []byte(value)) {
			t.Fatalf("it saved %q as %q", name, value)
		}
		loaded.Load([]byte(name), []byte(value))
	}
	if !maps.Equal(copied, d) || int64(size) > f.SavedBytes() {
		t.Fatalf("it holds %v in %d bytes, and has saved %v", copied, f.SavedBytes(), d)
	}
	loaded.Loaded(clock)
	return loaded
}

func read(t *testing.T, f *Feed, q Query) Page {
	r := q.Begin(1)
	for !r.Done() {
		if err := f.Read(r); err != nil {
			t.Fatal(err)
		}
	}
	return r.Page()
}

// Each key's writes keep their order. Those of different keys do not, and nor do blind adds.
func TestNeitherOrderNorRestartsChangeTheFeed(t *testing.T) {
	for seed := range uint64(180) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := int64(1024 << random.IntN(6))
		feeds, disks := [2]*Feed{NewFeed(size), NewFeed(size)}, [2]disk{{}, {}}
		for clock := command.Time(0); clock < 4*Quiet; clock += Quiet / 5 {
			for _, f := range feeds { // some begin in format 9, and some stay there
				f.AlertsShareRoom = clock < command.Time(seed%3)*2*Quiet
			}
			var queues [][]func(*Feed)
			for k := range random.IntN(60) {
				key := fmt.Append(nil, k%5*k%7, ":", k)
				var writes []func(*Feed)
				for range random.IntN(4) {
					e := Event{Kind: Kind(1 + random.IntN(5)), Key: key, Time: clock + command.Time(random.IntN(9)), Amount: random.Int64()}
					writes = append(writes, func(f *Feed) { f.Note(&e) })
				}
				queues = append(queues, writes)
			}
			start, adds := random.Int64N(9)-3, []int64{random.Int64N(9) - 4, random.Int64N(9) - 4, random.Int64N(9) - 4}
			for i := range feeds {
				for left := slices.Clone(queues); len(left) > 0; {
					if at := random.IntN(len(left)); len(left[at]) == 0 {
						left = slices.Delete(left, at, at+1)
					} else {
						left[at][0](feeds[i])
						left[at] = left[at][1:]
					}
					if i == 1 && random.IntN(50) == 0 {
						feeds[i] = disks[i].restart(t, feeds[i], clock)
					}
				}
				balance := start
				for _, at := range random.Perm(len(adds)) {
					balance += adds[at]
					feeds[i].Added([]byte("1:1"), adds[at], balance, clock)
				}
				if i == 1 {
					feeds[i] = disks[i].restart(t, feeds[i], clock)
				}
				feeds[i].Barrier(clock+Quiet/5, disks[i].save)
				maps.DeleteFunc(disks[i], func(name, _ string) bool { return Passing([]byte(name)) })
				feeds[i].SaveLoose(disks[i].save)
			}
			if !maps.Equal(disks[0], disks[1]) || feeds[0].bytes > size {
				t.Fatalf("seed %d: one has %v, and the other %v", seed, disks[0], disks[1])
			}
		}
		feeds[0].Forget(disks[0].save, false)
		if feeds[0].SaveLoose(disks[0].save); len(disks[0]) > 0 {
			t.Fatalf("seed %d: a feed that was forgotten leaves %v", seed, disks[0])
		}
	}
}

func TestAConsumerGetsEachEventOnceOrIsTold(t *testing.T) {
	complete := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		f, q := NewFeed(8<<10), Query{Filter: Filter{Prefix: []byte("a:1")[:random.IntN(4)]}}
		var made, got []string
		var told bool
		for barrier := range 20 {
			for i := range random.IntN(1 + int(seed%40)) {
				key := fmt.Appendf(nil, "%c:%d.%d", 'a'+random.IntN(3), i, barrier)
				if f.Note(&Event{Kind: Refused, Key: key}); bytes.HasPrefix(key, q.Prefix) {
					made = append(made, string(key))
				}
			}
			f.Barrier(0, disk{}.save)
			for more := true; more && (barrier == 19 || random.IntN(2) == 0); {
				q.Count = 1 + random.IntN(9)
				p := read(t, f, q)
				for _, e := range p.Events {
					got = append(got, string(e.Key))
				}
				q.Cursor, more, told = p.Cursor, p.More, told || p.Dropped
			}
		}
		slices.Sort(made)
		if slices.Sort(got); len(slices.Compact(slices.Clone(got))) != len(got) || !told && !slices.Equal(got, made) || told && len(q.Prefix) == 0 && len(got) == len(made) {
			t.Fatalf("seed %d: got %v of %v, and was told of a loss: %v", seed, got, made, told)
		}
		complete += int(bit(!told))
	}
	if complete < 30 || complete > 270 {
		t.Errorf("%d of the runs lost nothing", complete)
	}
}

func TestAFloodPushesOutOnlyItsOwnEvents(t *testing.T) {
	f := NewFeed(64 << 10)
	for barrier := range 50 {
		for i := range 1000 {
			f.Note(&Event{Kind: Refused, Key: fmt.Append(nil, "flood:", barrier, ".", i)})
			f.Note(&Event{Kind: Limited, Key: fmt.Append(nil, "quiet:", barrier, ".", i)})
		}
		f.Note(&Event{Kind: Exhausted, Key: fmt.Append(nil, "quiet:", barrier)})
		f.Barrier(0, disk{}.save)
	}
	if p := read(t, f, Query{Filter: Filter{[]byte("quiet:"), Budgets}, Count: 99}); len(p.Events) != 50 || p.Dropped {
		t.Errorf("the quiet tenant has %d events; dropped: %v", len(p.Events), p.Dropped)
	}
	if p := read(t, f, Query{Filter: Filter{Prefix: []byte("flood:")}, Count: 99}); !p.Dropped {
		t.Error("the flood's consumer is not told of its loss")
	}
}

func TestACursorAcrossGroups(t *testing.T) {
	event := func(feed uint32, number uint64, at command.Time) Numbered {
		return Numbered{Event{Kind: Refused, Key: []byte("k"), Hold: []byte{}, Time: at}, Place{feed, number}}
	}
	for from, want := range map[string]string{
		"0":                                "00000001.6-00000002.8 false",
		"00000001.2":                       "00000001.6-00000002.8 false",            // the second has been split off
		"00000001.2-00000002.2-00000003.4": "00000001.6-00000002.8-00000003.4 false", // the third is not known here
		"00000001.2-00000003.4":            "00000001.6-00000002.8 true",             // the third has been restored as the second
	} {
		p := Join([]Page{
			{Cursor: Cursor{Places: []Place{{1, 9}}}, Events: []Numbered{event(1, 5, 10), event(1, 6, 30)}},
			{Cursor: Cursor{Places: []Place{{2, 8}}}, Events: []Numbered{event(2, 3, 20)}},
		}, 2)
		if decoded, err := DecodePage(p.Encode()); err != nil || !reflect.DeepEqual(decoded, p) {
			t.Errorf("%v became %v, %v", p, decoded, err)
		}
		cursor, _ := ParseCursor(from)
		if p.Finish(cursor); fmt.Sprint(p.Cursor, " ", p.Dropped) != want || !p.More || len(p.Events) != 2 {
			t.Errorf("from %s: got %+v, want %s", from, p, want)
		}
	}
}

func TestAChildsEventsWaitForItsParentsEarlierOnes(t *testing.T) {
	event := func(feed uint32, number uint64, at command.Time) Numbered {
		return Numbered{Event{Kind: Refused, Key: []byte("k"), Time: at}, Place{feed, number}}
	}
	for _, ofParent := range [][]Numbered{nil, {event(1, 5, 10)}} {
		p := Join([]Page{
			{Cursor: Cursor{Places: []Place{{1, 9}}}, Events: ofParent, More: true},
			{Cursor: Cursor{Places: []Place{{2, 8}}}, Events: []Numbered{event(2, 3, 20)}},
		}, 10)
		if !reflect.DeepEqual(p.Events, ofParent) || !p.More || p.Cursor.String() != "00000001.9-00000002.3" {
			t.Errorf("beside %v of the parent's: %+v", ofParent, p)
		}
	}
}

func FuzzDecoding(f *testing.F) {
	f.Add([]byte{recordPage, 1}, (&Event{Kind: Refused, Key: []byte("k")}).Append(nil))
	f.Add(Query{Count: 1}.Encode(), new(Page).Encode())
	f.Fuzz(func(t *testing.T, name, value []byte) {
		if q, err := DecodeQuery(name); err == nil && (q.Count < 1 || q.Count > MaxCount) {
			t.Errorf("it asks for %d", q.Count)
		}
		if p, err := DecodePage(value); err == nil && !p.Reply().Valid() {
			t.Errorf("%v has no valid reply", p)
		}
		if feed := NewFeed(256); Valid(name, value) {
			feed.Load(name, value)
			feed.Loaded(0)
			feed.Barrier(0, disk{}.save)
		}
	})
}
