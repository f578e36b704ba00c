package quota

import (
	"fmt"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// loader is the state of filling an empty machine from a snapshot.
type loader struct {
	sync.Mutex
	loaded []bool
	chunks int      // how many are loaded
	holds  [][]byte // for each chunk, the entries of its holds
}

// Load adds one chunk of a snapshot to a machine that has applied nothing.
// Chunks may come in any order and from several goroutines; the machine is
// ready once all are in. After an error it is fit only for Close.
func (m *Machine) Load(index int, chunk []byte) error {
	l := &m.loader
	l.Lock()
	defer l.Unlock()
	if l.loaded == nil {
		l.loaded, l.holds = make([]bool, m.config.Chunks), make([][]byte, m.config.Chunks)
	}
	if index < 0 || index >= len(l.loaded) || l.loaded[index] {
		return fmt.Errorf("chunk %d is not one of the %d, or came twice", index, len(l.loaded))
	}
	if err := scanChunk(chunk, func(e *Entry, _ []byte) error { return m.loadEntry(index, e) }); err != nil {
		return fmt.Errorf("chunk %d: %w", index, err)
	}
	l.loaded[index] = true
	if l.chunks++; l.chunks == len(l.loaded) {
		return m.attachHolds()
	}
	return nil
}

func (m *Machine) loadEntry(chunk int, e *Entry) error {
	var key table.Key
	switch e.Kind {
	case EntryClock:
		m.clock = e.Time
		return nil
	case EntrySession, EntryOutcome:
		return m.loadSession(chunk, e)
	case EntryHold:
		key = m.holdKey(e.Key, e.Hold)
	case EntryOnce:
		m.table.Hash(&key, spaceOnce, e.Key)
	default:
		m.table.Hash(&key, spaceKeys, e.Key)
	}
	if key.Chunk() != chunk {
		return fmt.Errorf("%v %q belongs in chunk %d, so the snapshot is not this cluster's", e.Kind, e.Key, key.Chunk())
	}
	if m.table.Get(&key) != nil {
		return fmt.Errorf("%v %q comes twice", e.Kind, e.Key)
	}
	m.loadRecord(&key, e)
	return nil
}

func (m *Machine) loadRecord(key *table.Key, e *Entry) {
	switch e.Kind {
	case EntryHold:
		holds := &m.loader.holds[key.Chunk()]
		*holds = appendHoldEntry(*holds, key.Name, hold{deadline: e.Deadline, amount: e.Amount})
	case EntryOnce:
		m.putRemembered(key, remembered{e.Deadline, e.Fingerprint, e.Reply})
	default:
		m.store(&cell{key: key, value: value{
			kind: e.Kind, last: e.Time, balance: e.Balance, expiresMs: e.ExpiresMs, ends: e.Deadline, amount: e.Amount,
		}})
	}
}

func (m *Machine) loadSession(chunk int, e *Entry) error {
	all := &m.sessions
	s := all.find(e.Session)
	if s == nil {
		s = m.newSession(e.Session)
	}
	if s.chunk != chunk {
		return fmt.Errorf("session %x belongs in chunk %d, so the snapshot is not this cluster's", e.Session, s.chunk)
	}
	if e.Kind == EntryOutcome {
		all.record(s, all.page(s, e.Number), outcome{e.Number, e.Fingerprint, e.Reply})
		return nil
	}
	all.acknowledge(s, e.Number)
	s.lastActive, s.floor = e.Time, e.Floor
	return nil
}

// attachHolds loads the holds. They wait for the last chunk, since a hold and
// its key are seldom in the same one. Open holds go first, to start the sets
// that the lapsed ones belong to.
func (m *Machine) attachHolds() error {
	holds := m.loader.holds
	m.loader.holds = nil
	var lapsed []Entry
	for _, encoded := range holds {
		var e Entry
		for r := (reader{data: encoded}); !r.done() && r.entry(&e); {
			open, err := m.attachHold(&e)
			if err != nil {
				return err
			}
			if !open {
				lapsed = append(lapsed, e)
			}
		}
	}
	for _, e := range lapsed {
		key := m.holdKey(e.Key, e.Hold)
		if m.table.Get(&key) == nil {
			m.putHold(&key, hold{e.Deadline, e.Amount, m.owner(key.Name).holds.generation})
		}
	}
	return nil
}

// attachHold adds a hold to its counter, unless the balance has it back already.
// Such a hold still needs its record, so that this replica goes on to save the
// same entries as the one that made the snapshot.
func (m *Machine) attachHold(e *Entry) (open bool, err error) {
	var c cell
	m.table.Hash(&m.partKey, spaceKeys, e.Key)
	m.fetch(&c, &m.partKey)
	key := m.holdKey(e.Key, e.Hold)
	if c.kind != EntryCounter || m.table.Get(&key) != nil {
		return false, fmt.Errorf("hold %q on %q comes twice, or has no counter", e.Hold, e.Key)
	}
	if open = e.Deadline > c.last; open {
		m.addHold(&key, &c, e.Deadline, e.Amount)
		m.store(&c)
	}
	return open, nil
}
