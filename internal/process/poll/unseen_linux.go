package poll

import "time"

// recordOverhead is what TLS 1.3 adds to the data of a record.
const recordOverhead = 22

type unseenRead struct{ task *task }

func (t *task) unseen() Unseen {
	if t.origin == nil || t.unseenSince == 0 {
		return nil
	}
	return unseenRead{t}
}

func (u unseenRead) arrival() Arrival { return u.task.socket.arrival(u.task.unseenSince) }

func (u unseenRead) Age() time.Duration { return time.Since(u.arrival().Earliest) }

func (u unseenRead) IsEndDated(n int) bool {
	t := u.task
	if t.conn.secure.Load() != nil && t.conn.latestRecordBytes != n+recordOverhead {
		return false // TLS hides what follows a record
	}
	hasTakenAll := !t.backlog.exists && len(t.ahead) == 0
	// An arrival has no doubt if even its last byte may have been held up.
	return hasTakenAll && t.isStamped() && u.arrival().Doubt() > 0
}
