package quota

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// loader is the state of filling an empty machine from a saved state.
type loader struct {
	*keyspace
	sessions *sessions
	sweeper  *sweeper

	// The lock covers all of the machine that Table.Fill does not.
	sync.Mutex
	spareBatches []*table.Batch
	// bareSets counts the counters that say that they have holds, and have been given none yet.
	bareSets int
	// missingPages counts those that heads list, and that have not come yet.
	missingPages int
	// jointNames has the names of the open ones, each behind its length. Their counters may come later.
	jointNames []byte
	holds      gatheredHolds
}

// newLoader is for an empty store, with its sessions and its sweeper.
func newLoader(ks *keyspace, all *sessions, s *sweeper) *loader {
	return &loader{keyspace: ks, sessions: all, sweeper: s}
}

// resume sets the moment of the state that is about to come in.
func (m *loader) resume(at Moment) {
	m.clock, m.sessions.era, m.place.kept = at.Clock, at.Era, parseKept(at.Kept)
}

// Load adds one chunk of a saved state, which has been through a Filter at the
// machine's moment and names nothing twice. The first half of the chunks must be
// in before the second begins. Within a half they may come in any order, and
// from several goroutines. After an error the machine is fit only for Close.
func (m *loader) Load(chunk int, entries []byte) (err error) {
	if chunk < m.config.Chunks {
		err = m.loadOwners(chunk, entries)
	} else {
		m.Lock()
		defer m.Unlock()
		m.gatherEndings()
		err = ReadEntries(entries, func(e *Entry) error { return m.loadDependent(chunk, e) })
	}
	if err != nil {
		return fmt.Errorf("chunk %d: %w", chunk, err)
	}
	return nil
}

// Loaded checks that the chunks made a whole.
func (m *loader) Loaded() error {
	m.finishLoad()
	if m.bareSets != 0 {
		return fmt.Errorf("the holds of %d counters are missing", m.bareSets)
	}
	if m.missingPages != 0 {
		return fmt.Errorf("%d pages of large collections are missing", m.missingPages)
	}
	return nil
}

func (m *loader) finishLoad() {
	unnamed := m.locateCounters(m.jointNames)
	for names := command.NewReader(m.jointNames); !names.Done(); {
		m.loadJointHold(names.Bytes())
	}
	m.jointNames = nil
	m.enterGathered()
	m.saveAgain(unnamed)
	if m.feed != nil {
		m.feed.Loaded(m.clock)
	}
	// The filter has left nothing to sweep.
	m.sweeper.records.pace.paid, m.sweeper.sessionsPace.paid = m.recordsFootprint(), m.sessions.Footprint
	m.spareBatches = nil
}

// saveAgain lists some keys among the changes. Version 0.3 loaded a counter without the holds
// that its books did not lead to, and may then have saved too early an end for its last hold.
func (m *loader) saveAgain(keys [][]byte) {
	for _, key := range keys {
		var c cell
		m.table.Hash(&m.partKey, spaceKeys, key)
		m.load(&c, &m.partKey)
		m.changedKey(c.key, &c.value)
	}
}

func errMisplaced(e *Entry) error {
	return fmt.Errorf("%v %q belongs in another chunk, so the state is not this cluster's", e.Kind, e.Key)
}

func (m *loader) loadOwners(chunk int, entries []byte) error {
	batch := new(table.Batch)
	m.Lock()
	if last := len(m.spareBatches) - 1; last >= 0 {
		batch, m.spareBatches = m.spareBatches[last], m.spareBatches[:last]
	}
	m.Unlock()

	var key table.Key
	var sessions []Entry
	var opaque Footprint
	var turnovers, datedBuckets, slidings, budgetDraws int64
	var jointHolds []byte
	var lastID command.Time
	removed, sets, pages, ledger := 0, 0, 0, emptyLedger(m.ledger.tenants)
	err := ReadEntries(entries, func(e *Entry) error {
		switch e.Kind {
		case EntryHold, EntryTombstone, EntryPage, EntryOutcome:
			return errMisplaced(e)
		case EntryEvents:
			return m.loadEvents(chunk, e)
		case EntryClaims:
			return m.loadClaims(chunk, e)
		case EntrySession:
			sessions = append(sessions, *e)
			m.table.Hash(&key, spaceSessions, e.Session[:])
		case EntryOnce:
			if plan := e.remembered().contents(command.TypePlan); len(plan) > 0 {
				if err := command.ValidatePlan(plan); err != nil {
					return fmt.Errorf("a stored plan: %w", err)
				}
				m.planSum.Add(e.remembered().planHash(e.Key))
			}
			m.table.Hash(&key, spaceOnce, e.Key)
			b := batch.Add(&key, rememberedBytes+len(e.Reply))
			e.remembered().encode(b)
			if budgets := e.remembered().countBudgets(); budgets > 0 {
				budgetDraws += budgets
				jointHolds = command.AppendBytes(jointHolds, e.Key)
			}
			ledger.countStored(spaceOnce, e.Key, b)
			lastID = max(lastID, e.Deadline)
		default:
			m.table.Hash(&key, spaceKeys, e.Key)
			if len(e.Data) > m.config.maxValueBytes() {
				return ErrEntry
			}
			v := e.keyValue()
			tag, size := v.tableLayout()
			b := batch.Add(&key, size)
			v.encode(b, tag)
			ledger.countStored(spaceKeys, e.Key, b)
			removed, sets = removed+int(oneIf(e.Kind == EntryNothing)), sets+int(oneIf(e.Generation != 0))
			turnovers, slidings = turnovers+oneIf(e.Turnover != 0), slidings+oneIf(e.Kind == EntrySliding)
			datedBuckets += oneIf(v.isDatedBucket())
			if e.Kind.IsOpaque() {
				opaque = opaque.plus(opaqueFootprint(len(e.Key), len(e.Data)))
				for range e.slots {
					pages++
				}
			}
		}
		if key.Chunk() != chunk {
			return errMisplaced(e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	m.table.Fill(chunk, batch)

	m.Lock()
	defer m.Unlock()
	m.spareBatches, m.bareSets, m.removedKeys = append(m.spareBatches, batch), m.bareSets+sets, m.removedKeys+int64(removed)
	m.missingPages += pages
	m.datedBuckets += datedBuckets
	m.expiries.leaveOut(0, lastID.Plus(idGrace), m.clock)
	m.opaque, m.turnovers, m.slidings = m.opaque.plus(opaque), m.turnovers+turnovers, m.slidings+slidings
	m.jointNames, m.budgetDraws = append(m.jointNames, jointHolds...), m.budgetDraws+budgetDraws
	for i, room := range ledger.used {
		m.ledger.add(i, room)
	}
	for _, e := range sessions {
		m.sessions.loadSession(&e)
	}
	return nil
}

func (all *sessions) loadSession(e *Entry) *session {
	s := all.newSession(e.Session)
	s.lastActive, s.acked, s.floor = max(s.lastActive, e.Deadline-all.horizon), e.Number, e.Floor
	s.seal()
	return s
}

// loadDependent leaves out a hold or an outcome that its owner is done with.
func (m *loader) loadDependent(chunk int, e *Entry) error {
	if m.ChunkOf(e) != chunk { // so it is of a kind that belongs in this half
		return errMisplaced(e)
	}
	if e.Kind == EntryPage {
		return m.loadPage(e)
	}
	if e.Kind == EntryHold {
		m.loadHold(e)
	} else if e.Kind == EntryTombstone {
		key := m.holdKey(e.Key, e.Hold)
		m.putHold(&key, e.hold())
	} else if s := m.sessions.find(e.Session); s != nil && e.Number > s.floor {
		m.sessions.restore(s, outcome{e.Number, e.Fingerprint, e.Reply})
	}
	return nil
}

func (m *loader) loadHold(e *Entry) {
	var c cell
	m.table.Hash(&m.partKey, spaceKeys, e.Key)
	m.load(&c, &m.partKey)
	h := e.hold()
	if !c.owns(h, m.clock) {
		return
	}
	key := m.holdKey(e.Key, e.Hold)
	m.putHold(&key, h)
	m.reenter(&c, h)
}

func (m *loader) loadJointHold(id []byte) {
	var name table.Key
	m.table.Hash(&name, spaceOnce, id)
	record := decodeRemembered(bytes.Clone(m.table.Get(&name)))
	m.relistJointHold(&name, remembered{}, record)
	m.enterAdvances(record)
	for b := range record.heldBudgets {
		var c cell
		m.table.Hash(&m.partKey, spaceKeys, bytes.Clone(m.keyOfDraw(b)))
		if m.load(&c, &m.partKey); c.owns(b.hold(record.end()), m.clock) {
			m.reenter(&c, b.hold(record.end()))
		}
	}
}

// reenter takes one of a counter's holds off its balance again.
func (m *loader) reenter(c *cell, h hold) {
	if h.deadline <= c.last {
		return // it has lapsed by its key's own time, though not yet by the agreed clock
	}
	if c.holds.root == 0 {
		m.bareSets--
	}
	m.enterLoaded(c, h)
	c.balance = c.balance.minus(wide(h.amount))
	m.put(c)
}
