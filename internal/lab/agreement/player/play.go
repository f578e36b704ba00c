package player

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Secrets are those of a machine that plays the history.
func (h *History) Secrets() keyed.Secrets {
	return keyed.Secrets{}.Complete(keyed.Key{}.Derive(h.Secret))
}

var tenants = must(tenant.NewSet([]tenant.Tenant{
	{Name: "a", Prefixes: []string{"a:"}, ShareBytes: 1 << 30},
	{Name: "b", Prefixes: []string{"b:", "x"}, ShareBytes: 1 << 30},
}))

type player struct {
	*quota.Machine
	applier applier
	browser browser
	history History
	config  quota.Config
	equip   func(*quota.Config)
	record  Record
	step    int
	// inForce is the last barrier, and readTo is how far the events have been read.
	inForce Step
	readTo  events.Place

	disk Saved
	// The disk stands at cut, when cutInForce was the last barrier. redo is all that has happened since.
	cut        moment
	cutInForce Step
	redo       []Step
}

type applier interface{ ApplyBatches([]quota.Batch) }

type browser interface {
	Scan(cursor uint64, count int) (next uint64, keys [][]byte)
	List(l command.Listing, stamp command.Time) (next uint64, items [][]byte)
	ReadEvents(*events.Reading) error
}

// partOf returns a part of a machine, or the machine itself in a commit where that has the part's methods.
func partOf[T any](m *quota.Machine, field string) T {
	if whole, ok := any(m).(T); ok {
		return whole
	}
	return reflect.ValueOf(m).Elem().FieldByName(field).Addr().Interface().(T)
}

// Play runs a history. A panic ends it, and is its last observation.
// Unless it is nil, equip may change the configuration of each machine that is about to be made.
func Play(h History, equip func(*quota.Config)) (record Record) {
	p := &player{history: h, equip: equip, inForce: Step{Format: h.Format}, cutInForce: Step{Format: h.Format}}
	p.config = quota.Config{Chunks: h.Chunks, FeedBytes: h.FeedBytes, SessionHorizon: h.SessionHorizon, OffHeap: h.OffHeap}
	p.config.Usage = usage.NewMeter(func() *tenant.Set { return tenants })
	p.disk = NewSaved(p.config.SavedChunks())
	p.open()
	defer func() {
		if cause := recover(); cause != nil {
			p.note("a panic", cause, string(debug.Stack()))
		}
		p.Close()
		record = p.record
	}()
	for p.step = range h.Steps {
		p.take(h.Steps[p.step])
	}
	return p.record
}

func (p *player) open() {
	if p.equip != nil {
		p.equip(&p.config)
	}
	p.Machine = quota.NewMachine(p.config)
	p.applier, p.browser = partOf[applier](p.Machine, "Applier"), partOf[browser](p.Machine, "Browser")
	p.SetSecrets(p.history.Secrets())
	p.SetFormat(p.cutInForce.Format)
	p.SetTenants(tenants)
}

func (p *player) take(s Step) {
	switch s.Action {
	case Apply:
		p.apply(s.Batches, true)
		p.redo = append(p.redo, s)
	case Barrier:
		p.pass(s)
		p.inForce, p.redo = s, append(p.redo, s)
		p.note("the sums of writes and plans", p.Summary().Writes, p.Summary().Plans)
		p.readEvents()
	case Sweep:
		p.Sweep()
	case Count:
		p.count()
	case Browse:
		p.browse(s.Stamp)
	case Cut:
		p.save()
	case Merge:
		p.save()
		p.disk = p.disk.Filtered(filterForState(p.cut))
	case Restart:
		p.restart()
	}
}

func (p *player) apply(batches []Batch, forTheFirstTime bool) {
	job := make([]quota.Batch, len(batches))
	for i, b := range batches {
		job[i].Commands, job[i].Stamp, job[i].Delay = b.Commands, b.Stamp, b.Delay
		if b.Answered && forTheFirstTime {
			job[i].Reply = func(at int, r command.Reply) {
				p.see(Observation{What: "a reply", Command: b.Commands[at], Reply: slices.Clone(r)})
			}
		}
	}
	p.applier.ApplyBatches(job)
}

func (p *player) pass(barrier Step) {
	p.Barrier(barrier.Stamp)
	p.SetFormat(barrier.Format)
	p.own(barrier.Ownership)
}

func (p *player) own(ownership string) { p.SetOwnership(must(slot.ParseOwnership(ownership))) }

func (p *player) readEvents() {
	r := events.Reading{Count: 1 << 20, Place: p.readTo}
	for more := true; more; more = !r.Done() {
		check(p.browser.ReadEvents(&r))
	}
	var lines []string
	for _, e := range r.Events {
		lines = append(lines, fmt.Sprintf("\n%v: %v %d%% of %q %q at %d: %d %d %d %d", e.ID, e.Kind, e.Percent, e.Key, e.Hold, e.Time, e.Amount, e.Left, e.Limit, e.PeriodMs))
	}
	p.readTo = r.Place
	p.note("the events", r.Dropped, lines)
}

func (p *player) count() {
	p.SweepAll()
	summary := p.Summary()
	var used []int64
	for _, t := range summary.Tenants() {
		used = append(used, t.UsedBytes)
	}
	p.note("the numbers of keys and sessions", p.Keys(), p.Sessions())
	p.note("the room on disk", p.Footprint().SnapshotBytes)
	// The slack of sessions' logs goes by how commands were grouped, and 0.3 lists a hold for a while after a write has passed its end.
	p.note("the room in memory", p.FootprintWithFullSessions().MemoryBytes-p.LapseListFootprint().MemoryBytes)
	p.note("the room of tenants", used)
	for t, verdicts := range p.config.Usage.Own {
		p.note("the verdicts of tenant "+t.Name, verdicts)
	}
}

func (p *player) browse(stamp command.Time) {
	p.note("the keys", allPages(func(cursor uint64) (uint64, [][]byte) { return p.browser.Scan(cursor, 5) }))
	for of := range listings(p.inForce.Format) {
		p.note(fmt.Sprint("listing ", of), allPages(func(cursor uint64) (uint64, [][]byte) {
			return p.browser.List(command.Listing{Of: of, Cursor: cursor, Count: 5}, stamp)
		}))
	}
}

// listings returns how many kinds there are in a format. Those from the fifth on are of accounts.
func listings(f format.Number) command.Listed {
	const withAccounts, ofKeys, ofAccounts = 10, 4, 7
	if f < withAccounts {
		return ofKeys
	}
	return ofKeys + ofAccounts
}

// allPages sorts the items, since where a page ends depends on what has been swept.
func allPages(page func(cursor uint64) (next uint64, items [][]byte)) string {
	var all [][]byte
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		var items [][]byte
		cursor, items = page(cursor)
		all = append(all, items...)
	}
	slices.SortFunc(all, bytes.Compare)
	return strings.ReplaceAll(fmt.Sprintf("%q", all), `" "`, "\"\n\"")
}

func (p *player) save() {
	p.disk.Overlay(TakeDelta(p.Machine, len(p.disk)))
	p.cut, p.cutInForce, p.redo = p.Moment(), p.inForce, nil
	p.see(Observation{What: "the saved state", State: p.disk.Filtered(filterForState(p.cut))})
	p.seeMemory()
}

func (p *player) seeMemory() {
	p.see(Observation{What: "the memory", State: MemoryOf(p.Machine, len(p.disk)).Filtered(filterForState(p.Moment()))})
}

func (p *player) restart() {
	disk := NewSaved(len(p.disk))
	disk.Overlay(p.disk)
	if restarts := len(p.record.Disks); restarts < len(p.history.Disks) {
		p.disk = NewSaved(len(disk))
		p.disk.Overlay(p.history.Disks[restarts])
	}
	p.record.Disks = append(p.record.Disks, disk)
	p.Close()
	p.open()
	p.Resume(p.cut)
	for chunk, entries := range p.disk.Read(filterForChunks(p.cut)) {
		check(p.Load(chunk, entries))
	}
	check(p.Loaded())
	p.own(p.cutInForce.Ownership)
	for _, s := range p.redo {
		if s.Action == Barrier {
			p.pass(s)
		} else {
			p.apply(s.Batches, false)
		}
	}
	p.seeMemory()
}

func (p *player) see(o Observation) {
	o.Step = p.step
	p.record.Seen = append(p.record.Seen, o)
}

func (p *player) note(what string, values ...any) {
	p.see(Observation{What: what, Text: fmt.Sprintln(values...)})
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
