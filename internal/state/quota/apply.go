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
	after       command.Predecessors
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
			if m.prepare(j, &m.keys[count], c); batch.Reply == nil && j.mode == command.ModeRead && !j.numbered {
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
		j.after = j.body.Numbering(&j.number)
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
	case j.mode == command.ModeRead && !j.numbered:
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
	case j.body.Kind() == command.KindCommit:
		m.commit(&j.body)
	default:
		m.write(&j.body)
	}
	m.stamp, m.opened = stamp, m.opened[:0]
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
