package draft

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// MaxDraftBytes is the most that a Draft copies of opaque values and remembered replies.
const MaxDraftBytes = 512 << 10

// Draft is a private copy of a few records, in which a runner runs commands away from
// the machine. Each sees what those before it wrote, and ends as a commit of its own.
//
//	Begin, and a load for each command    with the machine
//	Start, then reads and writes, Commit  for each command, on any one goroutine
//
// It has an engine of its own, so ordinary commands do in it what they do anywhere.
type Draft struct {
	M *eval.Engine
	// inGroup means that an id may be kept in other groups too.
	inGroup bool
	// forgets is the counter of the machine that it is a draft of.
	forgets *atomic.Uint64
	// contents are the opaque values. The table has only their places here.
	contents      [][]byte
	maxValueBytes int
	// stamp is that of the next command.
	stamp command.Time

	Loader      Loader
	Collections Collections

	// Of the command in hand, whose time is m.stamp.
	expected eval.Reads
	facts    []byte // theirs
	writes   []write
	usedTime bool
	Lives    Lives
	// repeated means that the part which was applied last was a repeat.
	repeated bool
	borrowed borrowedBalances
	insists  command.Insistence
	// lead is by how much the time of its first script comes before its own, and leadLeft that of the next.
	lead, leadLeft command.Time
	// versions are those that its keys began with, and watched expects the ones that it depends on.
	versions []command.Version
	watched  eval.Reads
	scratch  []byte
}

// write is an ordinary command, or else a KindPut.
type write struct {
	command command.Command
	put     command.Op
	// A put of a head is followed by the pages that replacedHead lacks.
	replacedHead collection.Head
	pages        []collection.Placed
	// replacedBytes is the size of the collection that had that head.
	replacedBytes int
}

// New returns a draft that can be used again and again.
func New() *Draft {
	d := &Draft{M: eval.NewEngine(capacity.Config{Chunks: 1})}
	d.M.Txn.DraftValues, d.Loader = d, newLoader(d)
	d.Collections = Collections{draft: d, byKey: map[string][]*collection.Page{}}
	d.Lives, d.borrowed = Lives{draft: d, begun: map[string]bool{}}, borrowedBalances{draft: d}
	return d
}

// Begin empties the draft, to follow a machine at that stamp.
func (d *Draft) Begin(from *store.Store, stamp command.Time) {
	d.M.Store.Follow(from)
	d.M.Checker.ForgetPlans()
	d.inGroup, d.forgets = from.Place.Judges, &from.Place.DraftedForgets
	d.stamp = min(stamp, command.LatestStamp)
	clear(d.contents)
	d.Collections.begin(from.Config)
	d.Loader.begin()
	d.contents, d.maxValueBytes = d.contents[:0], from.Config.MaxValueBytes()
}

// key is valid until the draft's next use.
func (d *Draft) key(name []byte) *table.Key {
	d.M.Store.Hash(&d.M.Store.PartKey, record.SpaceKeys, name)
	return &d.M.Store.PartKey
}

// keep returns what the table holds in place of an opaque value.
func (d *Draft) keep(data []byte) []byte {
	d.contents = append(d.contents, data)
	return record.Le.AppendUint32(nil, uint32(len(d.contents)-1))
}

func (d *Draft) ContentsOf(v *record.Value) []byte {
	if len(d.M.Txn.Out) > command.MaxCommandBytes {
		return nil // a runner aborts a command with such a reply
	}
	return d.contents[record.Le.Uint32(v.Data)]
}

// Start begins a command, which may use only records that it names and that were loaded.
// Each command has a time of its own, by which more may have ended than for the last.
//
// ticks is how often the command will call Tick.
func (d *Draft) Start(reads eval.Reads, ticks int) {
	m := d.M
	clear(d.writes)
	d.expected, d.writes, d.usedTime, d.versions, d.watched = reads, d.writes[:0], false, d.versions[:0], nil
	d.lead = command.Time(ticks) * txn.DraftStep
	m.Txn.Stamp, d.leadLeft = eval.TimeOfReads(m.Store, reads, d.stamp)+d.lead, d.lead
	m.Txn.EndHolds()
	d.stamp, d.insists, d.repeated = d.stamp+txn.DraftStep, 0, false
	d.facts, d.Collections.putBytes = d.facts[:0], 0
	d.Lives.reset()
	d.borrowed = borrowedBalances{draft: d}
	for i := range reads {
		op, start := &reads[i], len(d.facts)
		d.facts = m.Committer.SpellFacts(d.facts, op)
		if op.Flags, op.Facts = command.FlagFacts, d.facts[start:]; op.Kind == command.KindExpectKey {
			key := d.key(op.Key)
			d.versions = append(d.versions, m.Txn.Version(key))
			m.Committer.RecordDeadlines(key)
		}
	}
}

// StartEmptyBeside begins a command that finds no records, at the time of another draft's.
func (d *Draft) StartEmptyBeside(other *Draft) {
	d.Begin(other.M.Store, other.M.Txn.Stamp)
	d.Start(nil, 0)
}

// Insist sets how long the command's commit insists.
func (d *Draft) Insist(i command.Insistence) { d.insists = i }

// Now is the command's time. Once that has been asked for, its commit can run at no other.
func (d *Draft) Now() command.Time {
	d.usedTime = true
	return d.M.Txn.Stamp
}

// ScriptTime is what TIME answers. A transaction takes effect at one time, but it may be a pipeline
// of scripts that each name an entry by TIME. So they are told the microseconds that lead up to it.
func (d *Draft) ScriptTime() command.Time { return d.Now() - d.leadLeft }

// Tick moves ScriptTime on.
func (d *Draft) Tick() { d.leadLeft, d.stamp = d.leadLeft-txn.DraftStep, d.stamp+txn.DraftStep }

// EndedEarly reports that the command has had the time for more ticks than it came to.
func (d *Draft) EndedEarly() bool { return d.leadLeft > 0 }

// HasVersion reports whether one of the command's keys began with a version that was watched.
// If not, the command must end with nothing done, and nothing else read.
func (d *Draft) HasVersion(key []byte, watched command.Version) bool {
	found := d.firstVersion(key)
	if found.Time == watched.Time {
		d.expectVersion(key)
		return found == watched && found.Time != txn.Unwatched
	}
	// Any other version would do as well, so the writers of a busy key cannot keep this commit failing.
	for i := range d.expected {
		d.expected[i].Flags, d.expected[i].Facts = 0, nil
	}
	d.watched = eval.Reads{{Kind: command.KindExpectVersion, Flags: command.FlagNX, Key: key, N: int64(watched.Time)}}
	return false
}

func (d *Draft) firstVersion(key []byte) command.Version {
	i, _ := slices.BinarySearchFunc(d.expected, command.Op{Kind: command.KindExpectKey, Key: key}, eval.CompareReads)
	return d.versions[i]
}

func (d *Draft) expectVersion(key []byte) {
	d.watched = append(d.watched, command.Op{Kind: command.KindExpectVersion, Key: key, N: int64(d.firstVersion(key).Time)})
}

// MaxValueBytes is the longest value that Put takes.
func (d *Draft) MaxValueBytes() int { return d.maxValueBytes }

// Writes counts the writes of the command so far.
func (d *Draft) Writes() int { return len(d.writes) }

// Apply runs an ordinary command that is no transaction, and appends its reply.
func (d *Draft) Apply(dst command.Reply, c command.Command) command.Reply {
	m := d.M
	if c.Kind() == command.KindForget {
		d.forgets.Add(1)
		if d.inGroup {
			return append(dst, command.CrossSlot...)
		}
	}
	if c.Kind() == command.KindOnce && !d.remembers(c) && !d.mayWrap(c) {
		return command.AppendError(dst, command.CodeErr, "TH.ONCE cannot wrap this command on a string, hash, list or sorted set")
	}
	d.borrowed.note(c)
	c = c.WithoutStrict()
	d.noteDependence(c)
	d.repeated = d.isRepeat(c)
	switch j := m.Store.Lookahead.DecodeAlone(c); {
	case j.Mode == command.ModeRead, d.repeated:
		m.Evaluator.Write(j.Parts) // which changes nothing, since Start has dealt with all that has ended
		if c.Kind() == command.KindAll {
			d.lookAtBuckets(c)
		}
	case j.Parts[0].SetsExpiry() && d.copiesOpaque(c):
		d.expireOpaque(&j.Parts[0].Op)
	default:
		m.Evaluator.Write(j.Parts)
		d.writes = append(d.writes, write{command: c})
	}
	dst, m.Txn.Out = append(dst, m.Txn.Out...), m.Txn.Out[:0]
	return dst
}

// lookAtBuckets has the buckets of a repeated TH.ALL remember its time, since its reply says what was left in them then.
func (d *Draft) lookAtBuckets(all command.Command) {
	for op := range all.Ops() {
		if op.Kind == command.KindTake {
			op.N, op.Flags = 0, 0
			d.applySilently(op)
		}
	}
}

// IsHeldUp reports whether a command that is no transaction comes too late to be applied.
func (d *Draft) IsHeldUp(c command.Command) bool { return d.M.Txn.IsHeldUp(c) }

// IsPastGrace reports whether a command of that date comes too late for an id or a hold.
func (d *Draft) IsPastGrace(date command.Time) bool {
	return !record.IdKept(date, max(d.M.Txn.Stamp, d.M.Store.Clock))
}

// noteDependence sees what a command depends on, besides the values of its keys.
func (d *Draft) noteDependence(c command.Command) {
	isOnce := c.Kind() == command.KindOnce
	if isOnce {
		d.Lives.noteTimeOfOnce(c)
	}
	for op := range c.Ops() {
		if !isOnce {
			d.Lives.noteTimeOf(&op)
		}
		if op.Kind == command.KindWatch {
			d.expectVersion(op.Key)
		}
	}
}

// isRepeat reports whether a command only gives again the reply of an id, or of holds that are open.
// The commit leaves such a one out, and so needs no room for it.
func (d *Draft) isRepeat(c command.Command) (repeats bool) {
	if c.Kind() == command.KindOnce {
		return d.remembers(c)
	}
	for op := range c.Ops() {
		if op.Kind == command.KindReserve {
			key := d.peek(op.Key)
			if repeats = d.M.Checker.JudgeReserve(&op, &key).Repeat; !repeats {
				return false
			}
		} else if c.Kind() != command.KindAll || d.M.Store.Rules.GrantsAnyRepeat {
			return false
		}
	}
	return repeats
}

// remembers reports whether a TH.ONCE is a repeat.
func (d *Draft) remembers(once command.Command) bool {
	m := d.M
	r := command.NewReader(once)
	id, _ := r.Once()
	m.Store.Hash(&m.Store.PartKey, record.SpaceOnce, id)
	earliest, _ := m.Txn.ArrivalOf(once)
	first := record.DecodeRemembered(m.Store.Get(&m.Store.PartKey))
	return first.Deadline > earliest && !(first.IsOpenHold() && once.JointKind() != 0)
}

func (d *Draft) copiesOpaque(c command.Command) bool {
	for op := range c.Ops() {
		if (op.ShowsValue() || op.SetsExpiry()) && d.peek(op.Key).Kind.IsOpaque() {
			return true
		}
	}
	return false
}

// expireOpaque makes a KindPut of an op that sets an expiry, since a commit must carry what it saves.
func (d *Draft) expireOpaque(op *command.Op) {
	c := d.peek(op.Key)
	d.M.Evaluator.Execute(op, &c)
	switch set, _, _ := d.M.Txn.Out.CutInt(); {
	case !c.Exists():
		d.Delete(op.Key)
	case set == 1 && c.Kind == record.KindPaged:
		d.Collections.Put(op.Key, d.M.Txn.ShownKind(&c), d.Collections.Pages(op.Key), c.ExpiresMs)
	case set == 1: // even to what it was, for WATCH
		d.Put(op.Key, c.Kind, d.ContentsOf(&c.Value), c.ExpiresMs)
	}
}

func (d *Draft) peek(key []byte) (c record.Cell) {
	d.M.Txn.Peek(&c, d.key(key))
	return c
}

// Get returns a key's value. A counter is the string that spells it, and a bucket or a window has no data.
// For the contents of a collection, use Pages.
func (d *Draft) Get(key []byte) (kind record.Kind, data []byte, expiresMs int64) {
	switch c := d.peek(key); {
	case c.Kind == record.KindCounter:
		d.borrowed.see(key)
		return record.KindString, c.Balance.AppendDecimal(nil), c.ExpiresMs
	case c.Kind.IsOpaque():
		return d.M.Txn.ShownKind(&c), d.ContentsOf(&c.Value), c.ExpiresMs
	default:
		return c.Kind, nil, record.CeilMs(c.Ends)
	}
}

// Put sets a key to a value of an opaque kind, and keeps data. A string that spells an integer makes a counter.
func (d *Draft) Put(key []byte, kind record.Kind, data []byte, expiresMs int64) {
	if kind == record.KindString {
		if n, ok := eval.SpelledInt(data); ok {
			d.putCounter(key, n, expiresMs)
			return
		}
		if c := d.peek(key); d.IsWideCounter(key) && bytes.Equal(data, c.Balance.AppendDecimal(nil)) {
			d.keepCounter(key, c.ExpiresMs, expiresMs)
			return
		}
	}
	d.emptyEarlierPuts(key)
	put := command.Op{Kind: command.KindPut, Key: bytes.Clone(key), Hold: data, N: int64(kind), TTLMs: expiresMs}
	d.writes = append(d.writes, write{put: put})
	d.runPut(put)
}

// emptyEarlierPuts is for a key that gets a whole new value. Only a TH.ONCE depends on what
// an earlier write put. Otherwise a key's last value is all that need be sent.
func (d *Draft) emptyEarlierPuts(key []byte) {
	replaced := d.writesSinceShown(key)
	for i := range replaced {
		if earlier := &replaced[i]; bytes.Equal(earlier.put.Key, key) {
			if earlier.put.N == command.OpaquePaged {
				earlier.put.N = int64(collection.Head(earlier.put.Hold).Type())
			}
			earlier.put.Hold, earlier.pages = nil, nil
		}
	}
}

// runPut does in the draft what a KindPut will do in the machine.
func (d *Draft) runPut(put command.Op) {
	c := d.peek(put.Key)
	if c.Kind.IsOpaque() {
		d.contents[record.Le.Uint32(c.Data)] = nil
	}
	if put.TTLMs != 0 && (put.TTLMs != c.ExpiresMs || put.TTLMs == d.Lives.endMs && len(d.writes) == 1) {
		d.Lives.noteExpiry(put.Key, put.TTLMs)
	} else if put.TTLMs != 0 && put.TTLMs == d.Lives.endMs && !d.Lives.begun[string(put.Key)] {
		d.Lives.fixEnds() // it may have kept the old end, or have begun a life that ends with that
	}
	put.Hold = d.keep(put.Hold)
	d.M.Evaluator.PutOpaque(&put, d.key(put.Key))
}

// putCounter keeps a counter for its last millisecond, in which SET with that expiry would delete it.
func (d *Draft) putCounter(key []byte, n, expiresMs int64) {
	if expiresMs != 0 {
		d.Lives.noteExpiry(key, expiresMs)
	}
	set := command.Op{Kind: command.KindSet, Key: key, N: n}
	switch c := d.peek(key); {
	case expiresMs == 0:
	case !d.Lives.hasFixedEnds():
		set.TTLMs = expiresMs - d.Lives.nowMs()
	case expiresMs != c.NowMs():
		set.Flags, set.TTLMs = command.FlagAt, expiresMs
	default:
		if set.Flags = command.FlagKeepTTL; c.ExpiresMs != expiresMs {
			d.Put(key, record.KindString, nil, expiresMs)
		}
	}
	d.applySilently(set)
}

// HasOpenHolds reports whether a key is a counter with open holds, or is missing and has advances.
// They would be lost if it got any value but an integer, or another name.
func (d *Draft) HasOpenHolds(key []byte) bool {
	c := d.peek(key)
	return !d.M.Store.Rules.IgnoresOpenHolds && (d.M.Store.Holds.CountOpen(&c) > 0 || c.Is(record.KindCounter) && d.M.Store.Deadlines.SumAfter(d.M.Store.Advances.On(key), c.Now).Positive())
}

// HasParkedExpiry reports whether a key is a counter whose debt has put off its expiry, which a SET would end.
func (d *Draft) HasParkedExpiry(key []byte) bool { return d.peek(key).ParkedMs != 0 }

// EndParkedExpiry writes nothing to a key that has none.
func (d *Draft) EndParkedExpiry(key []byte) {
	if d.HasParkedExpiry(key) {
		d.applySilently(command.Op{Kind: command.KindPersist, Key: key})
	}
}

// IsWideCounter reports whether a key holds a counter that does not fit in 64 bits, which no op can set.
func (d *Draft) IsWideCounter(key []byte) bool {
	c := d.peek(key)
	return c.Kind == record.KindCounter && c.Balance.Hi != int64(c.Balance.Lo)>>63
}

// keepCounter writes to a counter, and changes at most its expiry.
func (d *Draft) keepCounter(key []byte, oldMs, expiresMs int64) {
	switch expiresMs {
	case oldMs:
		d.applySilently(command.Op{Kind: command.KindAdd, Key: key})
	case 0:
		d.applySilently(command.Op{Kind: command.KindPersist, Key: key})
	default:
		d.Lives.fixEnds()
		d.applySilently(command.Op{Kind: command.KindExpire, Key: key, Flags: command.FlagAt, TTLMs: expiresMs})
	}
}

// Delete removes a key.
func (d *Draft) Delete(key []byte) { d.applySilently(command.Op{Kind: command.KindDel, Key: key}) }

func (d *Draft) applySilently(op command.Op) {
	c, start := op.Append(nil), len(d.M.Txn.Out)
	if op.Kind == command.KindSet {
		d.borrowed.note(c)
	}
	d.M.Evaluator.Write(d.M.Store.Lookahead.DecodeAlone(c).Parts)
	d.writes, d.M.Txn.Out = append(d.writes, write{command: c}), d.M.Txn.Out[:start]
}

// Amend is Put for a counter whose new value was worked out from its present one, and spells an integer or is unchanged.
// It commits the difference. A SET would replace a balance that holds have taken below zero, and lose those holds.
// It would also end a parked expiry.
func (d *Draft) Amend(key, data []byte, expiresMs int64) {
	c := d.peek(key)
	if n, ok := eval.SpelledInt(data); ok {
		for difference := int128.Of(n).Sub(c.Balance); difference != (int128.Int{}); {
			part := difference.Clamped()
			d.applySilently(command.Op{Kind: command.KindAdd, Key: key, N: part})
			difference = difference.Sub(int128.Of(part))
		}
	}
	d.keepCounter(key, c.ExpiresMs, expiresMs)
}
