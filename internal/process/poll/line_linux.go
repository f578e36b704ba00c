package poll

import "time"

// writersInARow may pass a waiting reader. A read leads to about one write, so that
// keeps replies from piling up, and busy pipelines cannot starve the quiet.
const writersInARow = 4

// line is the connections of a set that have something to do.
//
// Users take turns of one slice, however many connections each has. Within a user,
// connections with replies to write go before those with requests to read. That
// work has been paid for, and what is left unread costs nothing yet. In a long line a writer does not
// read as well. If each did, and so soon had more to write, all would go round late among the writers.
type line struct {
	// shares are those that have connections waiting, and byUser finds them.
	shares fifo[*share]
	byUser map[string]*share
	spare  *share
	cost   time.Duration // of all that waits
}

// share is one user's waiting connections.
type share struct {
	user    string
	writers fifo[*task]
	readers readers
	// written counts the writers since the last reader.
	written int
	// used is the time that its connections have run in this turn.
	used time.Duration
}

func (l *line) isEmpty() bool { return len(l.shares) == 0 }

func (l *line) post(t *task, at time.Duration) {
	if s := l.shareOf(t.user); t.woken.Load() {
		s.writers.push(t)
	} else {
		s.readers.push(t, at)
	}
	l.cost += t.cost
}

// renew takes a connection that has more input, and was claimed already.
func (l *line) renew(t *task, at time.Duration) {
	if readers := t.reader.among; readers != nil {
		readers.renew(t, at)
	}
}

// hasten takes a connection that has replies, and was claimed already. In a standing line they could wait for long.
func (l *line) hasten(t *task) {
	if readers := t.reader.among; readers != nil && readers.standing() {
		readers.remove(t)
		l.byUser[t.user].writers.push(t)
	}
}

func (l *line) shareOf(user string) *share {
	if !l.isEmpty() && l.shares[0].user == user {
		return l.shares[0]
	}
	s := l.byUser[user]
	if s == nil {
		if s, l.spare = l.spare, nil; s == nil {
			s = new(share)
		}
		if l.byUser == nil {
			l.byUser = map[string]*share{}
		}
		s.user, s.used, l.byUser[user] = user, 0, s
		l.shares.push(s)
	}
	return s
}

// charge takes the time of a run.
func (l *line) charge(user string, took time.Duration) {
	if len(l.shares) > 1 && l.byUser[user] != nil {
		l.byUser[user].used += took
	}
}

// take needs a line that is not empty.
func (l *line) take(at time.Duration) (t *task) {
	if s := l.shares[0]; s.used >= slice {
		s.used = 0
		l.shares.push(l.shares.pop())
	}
	s := l.shares[0]
	if len(s.writers) > 0 && (s.written < writersInARow || s.readers.len() == 0) {
		t, s.written = s.writers.pop(), s.written+1
		t.writesOnly = len(s.writers)+s.readers.len() > shortLine
	} else {
		t, s.written = s.readers.pop(at), 0
	}
	if len(s.writers)+s.readers.len() == 0 {
		l.spare = l.shares.pop()
		delete(l.byUser, s.user)
	}
	l.cost -= t.cost
	return t
}

type fifo[T any] []T

func (f *fifo[T]) push(item T) { *f = append(*f, item) }

func (f *fifo[T]) pop() (item T) {
	item, (*f)[0] = (*f)[0], item
	if len(*f) == 1 {
		*f = (*f)[:0] // or the next push would allocate
	} else {
		*f = (*f)[1:]
	}
	return item
}
