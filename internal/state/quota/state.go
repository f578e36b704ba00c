package quota

import (
	"cmp"
	"errors"
)

// Resume sets the moment of a machine that has applied nothing, and is about to be loaded.
func (m *Machine) Resume(at Moment) {
	m.loader.resume(at)
	m.spareVitals.moment = at
}

// Load adds one chunk of a saved state: see [store.Loader.Load]. After an error the machine is fit only for Close.
func (m *Machine) Load(chunk int, entries []byte) error { return m.loader.Load(chunk, entries) }

// Loaded checks that the chunks made a whole.
func (m *Machine) Loaded() error { return m.loader.Loaded() }

// Update takes changes that begin no later than the machine's state, which must be a prefix of the new one's history. The
// format, the secrets and the slots must be the same in both. It calls check after each chunk. After an error the machine is fit only for Close.
func (m *Machine) Update(to Moment, source ChunkSource, check func(*Machine) error) (err error) {
	if len(m.spoiled) > 0 {
		return errors.New("a counter has strays, which only a load would find")
	}
	failure := m.Guard(func() {
		m.Recycle(m.TakeChanges())
		m.contests, m.glances = Contests{}, nil
		err = m.loader.update(to, source, func() error { return check(m) })
		m.spareVitals.moment = m.Moment()
	})
	return cmp.Or(failure, err)
}

// Copy starts to read a chunk of the saved state.
func (m *Machine) Copy(chunk int) *Copier { return newCopier(m.keyspace, m.sessions, chunk) }

// ChunkOf is the chunk that an entry is saved in.
func (m *Machine) ChunkOf(e *Entry) int { return m.keyspace.ChunkOf(e) }
