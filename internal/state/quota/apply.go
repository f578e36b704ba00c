package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// pipelineDepth is how many commands wait for memory together.
const pipelineDepth = table.PrefetchKeys

// job is a command, taken apart.
type job struct {
	batch, index int // where it is among those given to ApplyBatches

	body        command.Reader // after the numbering
	mode        command.Mode
	numbered    bool
	conditional bool // it came with claim.Conditions
	number      command.Numbering
	single      bool // it is one op, and the two below are set
	op          command.Op
	key         *table.Key
}

// Batch is valid commands that share a stamp. Reply may be nil; its r is valid only
// during the call, and it must not use the machine.
type Batch struct {
	Commands []command.Command
	Timing
	Reply func(i int, r command.Reply)
}

// Apply is ApplyBatches for one.
func (m *Machine) Apply(cmds []command.Command, stamp command.Time, reply func(i int, r command.Reply)) {
	m.ApplyBatches([]Batch{{Commands: cmds, Timing: Timing{Stamp: stamp}, Reply: reply}})
}

// ApplyBatches runs commands in order. It also reclaims what has ended, as fast as
// they add (see sweeper).
//
// A lookup among millions of keys misses the cache twice, which takes longer than all
// the rest. So commands go in groups whose misses overlap, however short the batches are.
func (m *Machine) ApplyBatches(batches []Batch) {
	count := 0
	m.usage = m.config.Usage.Sheet()
	for b, batch := range batches {
		for i, c := range batch.Commands {
			if i%pipelineDepth == 0 {
				prefetchCommands(batch.Commands[i:])
			}
			j := &m.jobs[count]
			if j.conditional = false; c.Kind() >= command.KindClaims {
				if c.Kind() == command.KindClaims {
					m.runGroup(batches, count) // so that replies keep their order
					m.applyClaims(&batch, i)
					count = 0
					continue
				}
				c, j.conditional = claim.Bare(c), true
			}
			// A read changes nothing, so only the replica that answers it runs it.
			if m.prepare(j, &m.keys[count], c); batch.Reply == nil && j.mode == command.ModeRead {
				continue
			}
			j.batch, j.index = b, i
			m.hintAtJob(j)
			if count++; count == pipelineDepth {
				m.runGroup(batches, count)
				count = 0
			}
		}
	}
	m.runGroup(batches, count)
}

// prefetchCommands asks for the next few, which were last read on another core.
func prefetchCommands(cmds []command.Command) {
	for _, c := range cmds[:min(len(cmds), pipelineDepth)] {
		table.PrefetchBytes(c)
	}
}

// runGroup runs the first so many jobs.
func (m *Machine) runGroup(batches []Batch, count int) {
	m.table.Prefetch(m.keys[:count])
	m.fetchHints()
	for i := range count {
		j := &m.jobs[i]
		batch := &batches[j.batch]
		m.stamp, m.out = min(batch.Stamp+batch.Delay, command.LatestStamp), m.out[:0]
		m.late = lateness{by: batch.Delay, datedHere: !j.numbered}
		m.answers, m.writes.ordered = batch.Reply != nil, j.mode == command.ModeWrite
		if batch.Perishable && m.clock > m.proposedAt()+perishSpan {
			m.out = append(m.out, command.TenantHurried...)
		} else if j.conditional && !m.meetsConditions(batch.Commands[j.index], j) {
			m.out = append(m.out, command.TenantHurried...)
		} else {
			m.run(j)
		}
		if m.answers {
			batch.Reply(j.index, m.out)
		}
	}
	m.keepPace()
}

func (m *Machine) prepare(j *job, key *table.Key, c command.Command) {
	j.body, j.key = command.NewReader(c), key
	if j.numbered = c.Kind() == command.KindNumbered; j.numbered {
		j.body.Numbering(&j.number)
	}
	if kind, name, n := command.Common(j.body.Rest()); kind != 0 {
		j.op = command.Op{}
		j.op.Kind, j.op.Key, j.op.N = kind, name, n
		j.single, j.mode = true, kind.Mode()
		m.table.Hash(key, spaceKeys, name)
	} else {
		m.prepareUncommon(j)
	}
	if c.IsStrict() {
		j.mode = command.ModeWrite
	}
}

func (m *Machine) prepareUncommon(j *job) {
	j.mode = j.body.Mode()
	if j.single = j.body.Kind().IsOp(); j.single {
		body := command.NewReader(j.body.Rest())
		m.nextOp(&body, &j.op, j.key)
	}
}

func (m *Machine) run(j *job) {
	switch {
	case j.mode == command.ModeRead:
		m.runRead(j)
	case j.mode == command.ModeAdd && m.meetsDeadline(j.key):
		// This comes before the check for duplicates. Two copies of one add may
		// carry stamps on either side of a deadline, and each must get the same
		// reply whichever runs first.
		m.out = command.AppendAgain(m.out)
	case j.numbered:
		m.runNumbered(j)
	default:
		m.change(j)
	}
}

func (m *Machine) runRead(j *job) {
	stamp := m.stamp
	if m.stamp = m.timeOfJob(j); m.needsRunner(j) {
		m.out = command.AppendNeedsRunner(m.out)
	} else if !m.read(j) {
		m.out = command.AppendAgain(m.out[:0])
	}
	m.stamp = stamp
}

func (m *Machine) meetsDeadline(key *table.Key) bool {
	if isPlainCounter(m.table.Get(key)) {
		return false
	}
	var c cell
	return !m.look(&c, key)
}

// change runs an add or a write.
func (m *Machine) change(j *job) {
	switch {
	case j.single && m.changePlainCounter(j):
	case j.mode == command.ModeAdd:
		m.blindAdd(&j.op, j.key)
	case m.hasHeldUpPart(j.body.Rest()):
		m.out = append(m.out, command.HeldUp...)
	default:
		m.runWrite(j)
	}
}

func (m *Machine) runWrite(j *job) {
	stamp := m.stamp
	switch m.stamp = m.timeOfJob(j); {
	case m.needsRunner(j):
		m.out = command.AppendNeedsRunner(m.out)
	case j.single:
		m.writeOp(&j.op, j.key)
	default:
		m.write(&j.body)
	}
	m.stamp, m.opened = stamp, m.opened[:0]
}

// write runs the command that comes next, as a write.
func (m *Machine) write(r *command.Reader) {
	switch kind := r.Kind(); {
	case kind == command.KindOnce:
		m.once(r)
	case kind == command.KindAll:
		m.all(r)
	case kind == command.KindCommit:
		m.commit(r)
	case kind.IsGroup():
		m.group(r, func() bool { m.write(r); return true })
	default:
		var op command.Op
		m.nextOp(r, &op, &m.partKey)
		m.writeOp(&op, &m.partKey)
	}
}

func (m *Machine) nextOp(r *command.Reader, op *command.Op, key *table.Key) {
	r.Op(op)
	m.table.Hash(key, spaceKeys, op.Key)
}

func (m *Machine) writeOp(op *command.Op, key *table.Key) {
	switch op.Kind {
	case command.KindForget:
		m.forget(op.Key)
	case command.KindPut:
		m.putOpaque(op, key)
	case command.KindWatch:
		m.watch(op, key)
	default:
		if onlyLooks(op) && m.readOp(op, key) {
			return // so a read leaves no trace on its key, whatever it is a part of
		}
		var c cell
		m.openForWrite(&c, key)
		m.execute(op, &c)
		m.store(&c)
	}
}

func onlyLooks(op *command.Op) bool {
	return op.Kind.Mode() == command.ModeRead || op.Kind == command.KindDebit && op.N == 0
}

// read runs a read, and reports false if it met a deadline.
func (m *Machine) read(j *job) (steady bool) {
	if j.single {
		return m.readOp(&j.op, j.key)
	}
	return m.group(&j.body, func() bool {
		m.nextOp(&j.body, &j.op, j.key)
		return m.readOp(&j.op, j.key)
	})
}

func (m *Machine) readOp(op *command.Op, key *table.Key) (steady bool) {
	var c cell
	if !m.look(&c, key) {
		return false
	}
	showsBalance := op.Kind == command.KindGet || op.Kind == command.KindDebit
	if c.holds.root != 0 && showsBalance && !m.lookAtHolds(&c) {
		return false
	}
	if op.Kind == command.KindInspect && !m.lookForInspection(op, &c) {
		return false
	}
	m.execute(op, &c)
	return true
}

// group runs the parts of any group but TH.ALL, and folds their replies into
// one. It gives up as soon as runPart does.
func (m *Machine) group(r *command.Reader, runPart func() bool) bool {
	kind, parts := r.Group()
	if kind == command.KindMGet || kind == command.KindMulti {
		m.out = command.AppendArray(m.out, parts)
	}
	var total int64
	for range parts {
		start := len(m.out)
		if !runPart() {
			return false
		}
		switch part := m.out[start:]; {
		case kind == command.KindMGet && part.Code() != 0:
			m.out = command.AppendNil(m.out[:start])
		case kind != command.KindMGet && kind != command.KindMulti:
			v, _, _ := part.Next()
			total, m.out = total+v.Int, m.out[:start]
		}
	}
	switch kind {
	case command.KindMSet:
		m.out = command.AppendOK(m.out)
	case command.KindMDel, command.KindMExists:
		m.out = command.AppendInt(m.out, total)
	}
	return true
}

// execute does one op to a cell, and appends its reply.
func (m *Machine) execute(op *command.Op, c *cell) {
	if wanted := needs[op.Kind]; wanted != EntryNothing && !c.is(wanted) && !suitsOpaque(op.Kind, c.kind) {
		m.out = appendWrongType(m.out)
		return
	}
	switch op.Kind {
	case command.KindDebit, command.KindTake, command.KindWindow, command.KindReserve:
		m.check(op, c)
	case command.KindAdd:
		c.become(EntryCounter)
		c.balance = c.balance.plus(wide(op.N))
		m.out = command.AppendOK(m.out)
	case command.KindSettle:
		m.settle(op, c)
	case command.KindThrottle:
		m.throttle(op, c)
	case command.KindInspect:
		m.inspect(op, c)
	default:
		m.executeRedis(op, c)
	}
}

// needs gives the kind of value that an op works on, if it cares. An op that is left
// out runs on a value of any kind, and never answers WRONGTYPE.
var needs = [command.OpKindsEnd]EntryKind{
	command.KindAdd: EntryCounter, command.KindDebit: EntryCounter, command.KindReserve: EntryCounter, command.KindSettle: EntryCounter,
	command.KindGet: EntryCounter, command.KindGetDel: EntryCounter, command.KindIncrBy: EntryCounter,
	command.KindExpire: EntryCounter, command.KindPersist: EntryCounter,
	command.KindTake: EntryBucket, command.KindThrottle: EntryBucket,
	command.KindWindow: EntryWindow,
}

// blindAdd is an add that commutes: it records no time and lets no hold lapse.
// A sum of zero still leaves a counter, as it would in any other order.
func (m *Machine) blindAdd(op *command.Op, key *table.Key) {
	var c cell
	m.open(&c, key)
	c.now = c.last
	m.execute(op, &c)
	m.store(&c)
}

const (
	textWrongType  = "Operation against a key holding the wrong kind of value"
	textNotInteger = "value is not an integer or out of range"
	textOverflow   = "increment or decrement would overflow"
)

func appendWrongType(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeWrongType, textWrongType)
}

func appendOverflow(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeErr, textOverflow)
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
