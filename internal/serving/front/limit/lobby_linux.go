package limit

import (
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

const (
	// longestInLobby is a quarter of the default deadline, so that nobody is refused for having been passed over.
	longestInLobby = 250 * time.Millisecond
	// One turn in oldestShare is for whoever has waited so long, or keeps others out of a full lobby.
	// In a storm that turn is mostly lost, since its caller is about to give up.
	oldestShare = 4
	// sweepEvery is a tenth of a usual caller's patience. A sweep of a full lobby takes about half a millisecond.
	sweepEvery = 10 * time.Millisecond
	// closedInARow connections take about as long as the loop's connections do before they give way.
	closedInARow = 32
	// lookEvery is for a storm, in which there is more to wait for than a dial.
	lookEvery = time.Millisecond
)

// Lobby lets the newest connection in first while there is a crowd, of which it holds up to size. The port must be from poll.Watch.
// Its connections are for the Adopt of that loop, which may be nil.
//
// In order of arrival, each caller in a crowd is about to give up when its turn comes. It closes the connection and dials
// another, and so the crowd stays. The newest are answered in time, and keep their connections for the next requests.
//
// A Door gets there by leaving most dials unanswered. That does not suit HTTP's clients: short of connections, they give
// each to the request that has waited longest, and lose it when that gives up a moment later.
// So the lobby empties the kernel's queue before it lets anybody in, and spends as little as it can on those who leave.
//
// The address with the fewest guests goes before the others. So a probe, or a client that is not in the storm, does not wait for it.
//
// In a storm most dials of its addresses do not get this far (storm_linux.go). While the strain says that
// the server is late, few of their guests get in, since each would take the time of a caller who is inside.
func Lobby(port net.Listener, size int, loop *poll.Loop, strain *Strain) net.Listener {
	if watched, ok := port.(barePort); ok {
		return &lobby{barePort: watched, size: size, loop: loop, parties: map[netip.Addr]*party{}, storm: storm{decoy: decoy{port: watched}, strain: strain}}
	}
	return port
}

type barePort interface {
	kernelPort
	AcceptBare() (poll.Bare, bool)
}

// lobby is for one goroutine that accepts. Any may close it.
type lobby struct {
	barePort
	size int
	loop *poll.Loop

	mu sync.Mutex
	// guests are in order of arrival.
	guests []guest
	// parties has the addresses that have guests.
	parties map[netip.Addr]*party
	// turns counts those that have been let in, and closed those that have left.
	turns, closed uint
	// sweptAt is when the last sweep ended. In a storm one takes longer than sweepEvery, and nobody would get in between two.
	sweptAt  time.Time
	bares    []poll.Bare // room for a sweep
	census   poll.Census
	storm    storm
	isClosed bool
}

type guest struct {
	poll.Bare
	since time.Time
	party *party
}

// party counts the guests from one address.
type party struct{ size int }

// isSpare means that its client keeps it for later requests, and has made none on it, or has only just.
// Such a one is no lost turn, and would never leave by itself.
func (g guest) isSpare() bool {
	info := g.Info()
	return info != nil && (info.Bytes_received == 0 || info.Last_data_recv < leastPatienceMs)
}

// Accept closes the connections that were given up in a crowd, unread.
func (l *lobby) Accept() (net.Conn, error) {
	for {
		if g, ok := l.next(); ok {
			if conn, err := g.Conn(l.loop); err == nil {
				return conn, nil
			}
		} else if l.isIdle() {
			return l.barePort.Accept()
		} else {
			time.Sleep(lookEvery)
		}
	}
}

func (l *lobby) isIdle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isClosed || len(l.guests) == 0 && l.storm.halvings == 0
}

// next reports false if nobody is to get in yet.
func (l *lobby) next() (guest, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		return guest{}, false
	}
	l.fill()
	// One of the storm's guests gets in at each step, however late the server is.
	if now := time.Now(); !l.storm.step(now, l.guestsOfStorm) && l.storm.isOn(now) && l.storm.strain.IsLate(now) {
		return l.takeBystander()
	}
	for len(l.guests) > 0 {
		crowd := len(l.guests) > narrowest
		due := len(l.guests) == l.size || time.Since(l.guests[0].since) > longestInLobby
		g := l.take(!crowd || due && (l.turns%oldestShare == 0 || l.guests[0].isSpare()))
		if !crowd || !l.census.HaveLeft(g.Bare)[0] {
			l.turns++
			return g, true
		}
		l.dismiss(g)
	}
	return guest{}, false
}

func (l *lobby) guestsOfStorm() (guests int) {
	for address, p := range l.parties {
		if l.storm.includes(address) {
			guests += p.size
		}
	}
	return guests
}

// takeBystander returns the newest guest whose address is not in the storm.
func (l *lobby) takeBystander() (guest, bool) {
	for at, g := range slices.Backward(l.guests) {
		if !l.storm.includes(g.From()) {
			return l.takeAt(at), true
		}
	}
	return guest{}, false
}

// dismiss lets the loop run now and then. With one thread, those who are inside would otherwise wait until they gave up too.
func (l *lobby) dismiss(g guest) {
	l.storm.noteLeaver(time.Now(), g.From())
	g.Close()
	if l.closed++; l.closed%closedInARow == 0 {
		runtime.Gosched()
	}
}

// fill empties the kernel's queue, as far as there is room.
func (l *lobby) fill() {
	if len(l.guests) > narrowest && time.Since(l.sweptAt) >= sweepEvery {
		l.sweep()
	}
	for len(l.guests) < l.size {
		bare, ok := l.AcceptBare()
		if !ok {
			return
		}
		p := l.parties[bare.From()]
		if p == nil {
			p = new(party)
			l.parties[bare.From()] = p
		}
		p.size++
		l.guests = append(l.guests, guest{bare, time.Now(), p})
	}
}

// sweep closes the guests that have left.
func (l *lobby) sweep() {
	l.bares = l.bares[:0]
	for _, g := range l.guests {
		l.bares = append(l.bares, g.Bare)
	}
	staying := l.guests[:0]
	for i, hasLeft := range l.census.HaveLeft(l.bares...) {
		if hasLeft {
			l.dismiss(l.guests[i])
			l.uncount(l.guests[i])
		} else {
			staying = append(staying, l.guests[i])
		}
	}
	l.guests, l.sweptAt = staying, time.Now()
}

func (l *lobby) take(oldest bool) guest {
	at := 0
	if !oldest {
		at = l.newestOfSmallestParty()
	}
	return l.takeAt(at)
}

func (l *lobby) takeAt(at int) guest {
	g := l.guests[at]
	if l.uncount(g); at == 0 {
		l.guests = l.guests[1:]
	} else {
		l.guests = slices.Delete(l.guests, at, at+1)
	}
	return g
}

func (l *lobby) newestOfSmallestParty() int {
	best := len(l.guests) - 1
	for at, least := best, l.guests[best].party.size; at >= 0 && least > 1; at-- {
		if size := l.guests[at].party.size; size < least {
			best, least = at, size
		}
	}
	return best
}

func (l *lobby) uncount(g guest) {
	if g.party.size--; g.party.size == 0 {
		delete(l.parties, g.From())
	}
}

// Close closes the port first, so that no more guests come.
func (l *lobby) Close() error {
	err := l.barePort.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	l.storm.decoy.close()
	for len(l.guests) > 0 {
		l.take(true).Close()
	}
	return err
}
