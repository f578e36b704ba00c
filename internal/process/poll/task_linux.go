package poll

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"golang.org/x/sys/unix"
)

// Work is weighed by the time that it took lately. Its size says little: a command
// with a long key is ten times the bytes of a short one, and hardly more work.
const (
	// light is the most that a link may cost and still run on the loop. Less is not worth another thread, which takes about as long to start.
	light = 250 * time.Microsecond
	// slice is how long the loop's connections together, or one on an extra thread, may run before they give way.
	slice = 2 * light
	// aloneSlice is for a connection on a goroutine of its own, which nobody waits
	// for. It only keeps a link from reading far ahead of the backend.
	aloneSlice = 8 * slice
	// firstCost is about what a connection's system calls take.
	firstCost = 10 * time.Microsecond
)

// A place is where a task runs.
type place int

const (
	onLoop place = iota
	away         // on an extra thread
	alone        // on a goroutine of its own
)

const (
	idle    int32 = iota
	claimed       // queued, or to be run again
	running
)

// task is a connection on a loop. Its server is a coroutine, which is resumed
// by the thread that has its set or by a goroutine of its own, one at a time.
type task struct {
	socket
	conn   Conn
	set    *set
	number int32 // in the set
	state  atomic.Int32

	// readable is false once the socket is known to be empty. ended stays set, unless a read belies it.
	readable, ended atomic.Bool
	// woken is for the OnWake function, and stirred for a server that is in Read.
	woken, stirred atomic.Bool
	preferred      atomic.Bool
	// noticedAt is when the loop first saw input that is still unread, or zero.
	noticedAt atomic.Int64
	// quietAt is when the look before that one began, or zero. Looks count from addedAt.
	quietAt atomic.Int64
	addedAt time.Duration
	// origin is nil unless its listener is watched.
	origin *origin
	// mayHaveStopped means that the next read may stop short at an urgent byte.
	mayHaveStopped atomic.Bool

	reader reader
	// inflow is nil unless it is among the links.
	inflow *inflow

	// These belong to whoever runs the task.
	coroutine          *coroutine // nil while it is parked
	isAside, isReading bool
	mayNotWait         bool
	// isNew means that it has never run.
	isNew bool
	// writesOnly is for the next run, which leaves new input unread.
	writesOnly bool
	// cost is the mean time of its last few runs. spentAhead is that of a batch's read for the next.
	cost, spentAhead time.Duration
	// ahead has been read for the server by a batch, which does so after a read that was little.
	ahead                    []byte
	aheadWasFull, readLittle bool
	// These describe the run that is under way.
	place     place
	overdueAt time.Duration
	hasRead   bool
	// knownAt is noticedAt for the latest read.
	knownAt time.Duration
	// No byte that is unread came before emptyAt, and none of the latest read before readAfter.
	emptyAt, readAfter time.Duration
	backlog            backlog
	// unseenUntil ends the latest pause in which nobody looked at the socket. unseenSince is emptyAt for a read that may have input of that pause, or zero.
	unseenSince, unseenUntil time.Duration
	// arrived is that of the latest read, if it is known. Once anybody has asked for one, each is found out at once.
	arrived    Arrival
	datesReads bool
	user       string
	used       [2]prefetch.Span

	// deadline is zero if there is none. The alarm may be set for an earlier one.
	deadline atomic.Int64
	alarmMu  sync.Mutex
	alarm    *time.Timer
	alarmAt  time.Duration
}

func newTask(s *set, fd int) *task {
	t := &task{socket: socket{fd: fd}, set: s, cost: firstCost}
	t.state.Store(claimed) // until start
	t.conn.link = t
	return t
}

func (t *task) start() {
	t.isNew = true
	t.set.enqueue(t)
}

// notice takes epoll's events, and reports whether the task should run.
func (t *task) notice(events uint32, at time.Duration) bool {
	// As before an end, a short read before an urgent byte has not emptied the socket.
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR|unix.EPOLLPRI) != 0 {
		t.ended.Store(true)
	}
	if events&unix.EPOLLERR != 0 && !t.preferred.Load() {
		t.conn.closed.Store(true) // nobody is left to answer, so what is unread must not run
	}
	if events&^unix.EPOLLOUT == 0 {
		return t.conn.Unsent() > 0
	}
	t.noticedAt.CompareAndSwap(0, int64(at))
	t.readable.Store(true)
	t.stirred.Store(true)
	return true
}

// noteQuiet takes epoll's events before notice does, with the start of a look that did not have them.
func (t *task) noteQuiet(events uint32, lookedAt time.Duration) {
	if lookedAt <= t.addedAt {
		lookedAt = 1 // so that no later look is taken for the one before this input
	}
	if events&unix.EPOLLPRI != 0 {
		t.mayHaveStopped.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		t.quietAt.CompareAndSwap(0, int64(lookedAt))
	}
}

// claim reports whether the caller is the one to queue the task.
func (t *task) claim() bool { return t.state.Swap(claimed) == idle }

func (t *task) wake() {
	if wasWoken := t.woken.Swap(true); t.claim() {
		t.set.enqueue(t)
	} else if !wasWoken {
		t.set.hasten(t)
	}
}

func (t *task) interrupt() {
	t.stirred.Store(true)
	if t.claim() {
		t.set.enqueue(t)
	}
}

// run returns when it ended, and whether the caller must queue the task again.
func (t *task) run(where place, began, overdueAt time.Duration) (ended time.Duration, again bool) {
	t.state.Store(running)
	t.isNew = false
	if moved := t.flush(); t.woken.Swap(false) || moved {
		t.conn.woken()
	}
	writesOnly := t.writesOnly && t.isReading
	if t.writesOnly = false; writesOnly {
		if t.stirred.Load() {
			t.claim() // to wait among the readers
		}
	} else if t.stirred.Swap(false) || !t.isReading {
		t.place, t.overdueAt, t.hasRead = where, overdueAt, false
		if alive := t.resume(); !alive {
			t.setReadDeadline(time.Time{})
			t.set.forget(t)
			return now(), false // and it is never idle again
		}
	}
	ended = now()
	t.keepAhead()
	t.weigh(ended - began + t.spentAhead)
	t.spentAhead = 0
	return ended, !t.state.CompareAndSwap(running, idle)
}

// resume runs the server until it waits, parks or ends.
func (t *task) resume() (alive bool) {
	if t.coroutine == nil {
		t.coroutine, t.isReading = t.set.coroutines.take(&t.conn), false
	}
	if t.coroutine.resume(); t.coroutine.conn != nil {
		return true
	}
	t.set.coroutines.giveBack(t.coroutine, min(int(t.set.count.Load()), spareCoroutines))
	t.coroutine, t.isReading = nil, true
	return t.conn.server != nil
}

// weigh takes in the time of a run. A very long one counts for little more than
// a long one, since its thread may only have been preempted.
func (t *task) weigh(took time.Duration) { t.cost += (min(took, max(slice, 4*t.cost)) - t.cost) / 4 }

func (t *task) runAlone() {
	began := now()
	if _, again := t.run(alone, began, began+aloneSlice); again {
		t.set.enqueue(t)
	}
}

// giveWay goes to the back of the queue, where the task is weighed afresh.
func (t *task) giveWay() {
	t.claim()
	t.coroutine.yield(struct{}{})
}

func (t *task) overdue() bool { return now() > t.overdueAt && !t.preferred.Load() }

func (t *task) aside(f func()) {
	if !t.isAside {
		t.isAside = true
		defer func() { t.isAside = false }()
	}
	if t.place != alone {
		t.giveWay()
	}
	f()
}

func (t *task) hasNews() bool { return len(t.ahead) > 0 || t.readable.Load() || t.ended.Load() }

func (t *task) isAway() bool { return !t.set.owner.Load().isLoop() }

func (t *task) prefer() { t.preferred.Store(true) }

func (t *task) chargeTo(user string) { t.user = user }

func (t *task) uses(span prefetch.Span) {
	if free := slices.Index(t.used[:], prefetch.Span{}); free >= 0 {
		t.used[free] = span
	}
}

// fetchUsed is for a task that has been claimed.
func (t *task) fetchUsed() {
	for _, span := range t.used {
		span.Fetch()
	}
	prefetch.Func(t.conn.server)
	prefetch.Value(t.conn.onWake.Load())
}

func (t *task) wait(until time.Time) {
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), t.interrupt).Stop()
	}
	t.coroutine.yield(struct{}{})
}

func (t *task) read(p []byte) (int, error) {
	for len(p) > 0 {
		if t.conn.closed.Load() {
			return 0, net.ErrClosed
		}
		if deadline := t.deadline.Load(); deadline != 0 && now() >= time.Duration(deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		if len(t.ahead) > 0 {
			return t.takeAhead(p), nil
		}
		if t.hasRead && (t.readable.Load() || t.ended.Load()) && now() > t.overdueAt {
			t.giveWay()
			continue
		}
		if !t.readable.Swap(false) && !t.ended.Load() {
			if t.mayNotWait {
				return 0, ErrParked
			}
			t.isReading = true
			t.coroutine.yield(struct{}{})
			t.isReading = false
			continue
		}
		t.knownAt = time.Duration(t.noticedAt.Swap(0))
		switch n, err := t.tryRead(t.receiveDated, p); {
		case err == unix.EAGAIN:
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			t.inflow.count(n)
			t.readLittle = n < min(len(p), shortBytes)
			t.took(n == len(p))
			return n, nil
		}
	}
	return 0, nil
}

// receiveDated keeps track of when the socket was empty.
func (t *task) receiveDated(p []byte) (int, error) {
	if quietAt := time.Duration(t.quietAt.Swap(0)); !t.backlog.exists {
		t.emptyAt = max(t.emptyAt, quietAt)
	}
	at := now()
	n, err := t.receive(p)
	if t.backlog.exists || t.mayHaveStopped.Load() {
		n, err = t.passUrgentByte(p, n, err)
	}
	if n > 0 {
		t.noteUnseen(at)
		t.readAfter = t.sentAfter(t.emptyAt, at, n, len(p))
		if t.datesReads {
			t.arrived = t.socket.arrival(t.readAfter)
		}
	}
	t.emptyAt = t.backlog.afterRead(t.fd, t.emptyAt, at, n, len(p))
	t.backlog.exists = t.backlog.exists || n > 0 && t.mayHaveStopped.Swap(false)
	return n, err
}

// noteUnseen takes the start of a read that got something.
func (t *task) noteUnseen(at time.Duration) {
	if at-max(t.emptyAt, t.heldBack.readAt) > timeouts.SocketDoubt {
		t.unseenUntil = at
	}
	t.unseenSince = 0
	if t.emptyAt < t.unseenUntil {
		t.unseenSince = t.emptyAt
	}
}

func (t *task) notBefore() time.Time {
	if t.origin == nil {
		return time.Time{}
	}
	return epoch.Add(t.readAfter)
}

func (t *task) arrival() Arrival {
	if t.origin == nil {
		return Arrival{}
	}
	if !t.datesReads {
		t.arrived, t.datesReads = t.socket.arrival(t.readAfter), true
	}
	return t.arrived
}

func (t *task) need(a Arrival) Arrival {
	if t.origin != nil {
		t.origin.needOfListener(a)
	}
	return t.set.system.vigil.note(a)
}

// tryRead forgets an end that the socket does not bear out, or read would spin. It does so
// beforehand: the loop may notice a real end during the call, and is told of it only once.
func (t *task) tryRead(receive func([]byte) (int, error), p []byte) (int, error) {
	hadEnded := t.ended.Swap(false)
	n, err := receive(p)
	if hadEnded && err != unix.EAGAIN {
		t.ended.Store(true)
	}
	return n, err
}

func (t *task) forbidWaiting(forbidden bool) bool {
	t.mayNotWait = forbidden
	return true
}

// ages knows the oldest bytes by when the loop first saw them. The kernel tells only of
// the newest, so a busy connection would look fresh however long it had waited.
func (t *task) ages() (oldest, newest time.Duration) {
	if newest = t.ageAt(time.Now()); t.knownAt == 0 {
		return newest, newest
	}
	return max(newest, now()-t.knownAt), newest
}

func (t *task) isStamped() bool {
	if t.heldBack.isActive {
		return false
	}
	info, known := t.info()
	age := t.ageAt(time.Now())
	return age > 0 && known && agrees(&info, age) && info.State == unix.BPF_TCP_ESTABLISHED && !hasUrgentByte(t.fd)
}

// took follows a read. One that is short has emptied the socket. A client that
// is back from an Aside gives up its goroutine here.
func (t *task) took(full bool) {
	if full {
		t.readable.Store(true)
	}
	if t.place == alone && !t.isAside && !t.preferred.Load() {
		t.giveWay()
	}
	t.hasRead = true
}

func (t *task) write(p []byte) error {
	if len(t.conn.queue) == 0 {
		n, err := t.send(p)
		if err != nil {
			return err
		}
		t.conn.countSent(n)
		p = p[n:]
	}
	t.conn.queue.push(p)
	return nil
}

// flush reports whether the socket took any of the queue.
func (t *task) flush() (moved bool) {
	c := &t.conn
	if c.Unsent() == 0 {
		return false
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	for len(c.queue) > 0 && !c.closed.Load() {
		n, err := t.send(c.queue[0])
		if err != nil {
			c.Close()
		}
		if n == 0 {
			break
		}
		c.queue.drop(n)
		c.countSent(n)
		moved = true
	}
	return moved
}

// setReadDeadline is cheap for a deadline that only moves later.
func (t *task) setReadDeadline(deadline time.Time) {
	var at time.Duration
	if !deadline.IsZero() {
		at = max(1, now()+time.Until(deadline))
	}
	t.alarmMu.Lock()
	defer t.alarmMu.Unlock()
	t.deadline.Store(int64(at))
	switch {
	case at == 0 && t.alarm != nil:
		t.alarm.Stop()
		t.alarm = nil
	case at != 0 && t.alarm == nil:
		t.alarm, t.alarmAt = time.AfterFunc(at-now(), t.ringAlarm), at
	case at != 0 && (at < t.alarmAt || t.alarmAt == 0):
		t.alarm.Reset(at - now())
		t.alarmAt = at
	}
}

func (t *task) ringAlarm() {
	t.alarmMu.Lock()
	defer t.alarmMu.Unlock()
	if t.alarmAt = time.Duration(t.deadline.Load()); t.alarmAt > now() {
		t.alarm.Reset(t.alarmAt - now())
		return
	}
	t.alarmAt = 0
	t.interrupt()
}
