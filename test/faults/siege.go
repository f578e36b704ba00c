package faults

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// spareBatches of ballast are about a tenth of the store.
	spareBatches = 10
	// A store that has said OOM is about full: some keys may have ended since, and
	// some commands were in flight.
	leastFullness, mostFullness = 0.9, 1.25
	// An attacker sends so many bytes at once, and then waits for the replies. More
	// would mostly be shed, and so do less harm.
	volleyBytes = 8 << 10
	// A hoarder sends so many, and waits for nothing.
	hoardBytes = 256 << 10
	// siegeLimit ends an attack that the store is slow to answer, as it may be.
	siegeLimit = 2 * timeout
)

// fillStore adds ballast until new keys get OOM.
func (r *round) fillStore() {
	for full := false; !full && r.going(); r.ballast++ {
		if full = r.floodWith(r.processes[r.random.IntN(replicas)].Addr, r.ballast, "SET", "1"); r.ballast == floodBatches {
			r.broken("a full bound refuses new keys: %d batches were taken", r.ballast)
		}
	}
}

// makeRoom deletes the newest batches of ballast.
func (r *round) makeRoom(batches int) {
	for ; batches > 0 && r.ballast > 0 && r.going(); batches-- {
		r.ballast--
		if r.floodWith(r.processes[r.random.IntN(replicas)].Addr, r.ballast, "DEL") {
			r.broken("existing keys work in a full bound: DEL got OOM")
		}
	}
}

// inFullStore plays a story in a full store. It leaves some room behind, in which
// the load's own keys come and go again.
func inFullStore(story func(*round)) func(*round) {
	return func(r *round) {
		r.fillStore()
		story(r)
		r.mend()
		r.expectTenantServed()
		r.makeRoom(spareBatches)
	}
}

// attacker is one hostile connection.
type attacker struct {
	*hostile.Client
	user user
	at   *local.Process
}

// besiege has both hostile users make an attack at every process, while the tenant
// goes on asking.
func besiege(r *round, attack hostile.Attack) {
	r.fault("hostile clients: "+attack.Name, "")
	r.makeRoom(spareBatches)
	r.runNative(r.admin, r.processes[0], attack.Setup)
	var attackers []attacker
	for _, p := range r.processes {
		for _, u := range []user{readerUser, spenderUser} {
			client := attack.NewClient(rand.New(rand.NewPCG(r.random.Uint64(), 0)), u.asAttacker(), 2*len(r.processes))
			attackers = append(attackers, attacker{client, u, p})
		}
	}
	for _, a := range attackers {
		r.runNative(a.user, a.at, a.Prepare(wallClock()))
	}
	if !attack.Fills {
		r.fillStore()
	}
	defer r.hoard(attack)()
	r.withstand(attackers)
	r.checkpoint()
	r.rebuildOne()
}

// hoard has a client at each process make the attack and read no reply, until stop.
func (r *round) hoard(attack hostile.Attack) (stop func()) {
	var conns []*upstream.Client
	for _, p := range r.processes {
		conn, err := r.openNative(spenderUser, p)
		if err != nil {
			continue
		}
		conns = append(conns, conn)
		client := attack.NewClient(rand.New(rand.NewPCG(r.random.Uint64(), 0)), spenderUser.asAttacker(), 2*len(r.processes))
		var pack submit.Pack
		for tag := uint64(0); !client.Done() && len(pack) < hoardBytes; tag++ {
			pack = pack.Append(tag, client.Next(wallClock()))
		}
		conn.Send(pack, 0)
	}
	return func() {
		for _, conn := range conns {
			conn.Close()
			conn.Listen(0, func(submit.Pack) {}, func(upstream.Pong) {}) // which ends its writer
		}
	}
}

// besiegeAlone has one client make a far longer attack, where there is room for it.
func besiegeAlone(r *round, attack hostile.Attack, u user) {
	roomy := bounds{4 << 30, 4 << 30}
	r.restartWith(roomy, roomy)
	r.fault("a hostile client: "+attack.Name, "")
	attack.Commands *= 20
	client := attack.NewClient(rand.New(rand.NewPCG(r.random.Uint64(), 0)), u.asAttacker(), 1)
	if ran := r.withstand([]attacker{{client, u, r.processes[r.cast()[0]]}}); ran == 0 {
		r.must(errors.New("no command of the attack ran, so it shows nothing"))
	}
	r.checkpoint()
	r.restartWith(roomy, roomy) // so that the state is read back from the disks
	r.rebuildOne()
}

// withstand requires the tenant to be served during an attack, and after it. It counts the attackers' commands that ran.
func (r *round) withstand(attackers []attacker) (ran int) {
	var attacking atomic.Int32
	var replies replyCounts
	attacking.Store(int32(len(attackers)))
	for _, a := range attackers {
		go func() { r.attack(r.ctx, a, &replies); attacking.Add(-1) }()
	}
	for first := true; first || attacking.Load() > 0; first = false {
		r.expectTenantServed()
		time.Sleep(5 * witnessPace)
	}
	r.note("the attackers got %v", replies.byPrefix)
	r.tally.Reached["a hostile command ran"] += replies.byPrefix["OK"]
	r.tally.Reached["a hostile command got OOM"] += replies.byPrefix["OOM"]
	// This shows a leak in the bound long before the folders would.
	if fullness := r.fullness(); fullness > mostFullness {
		r.broken("a full bound refuses new keys: the fullness is %.2f", fullness)
	} else if fullness > leastFullness {
		r.tally.Reached["the store was full after an attack"]++
	}
	r.expectEdgeAtSpeed()
	return replies.byPrefix["OK"]
}

// rebuildOne requires that whatever an attack left behind can be sent to an empty
// replica and loaded there, and does not keep a new edge out.
func (r *round) rebuildOne() {
	victim := r.some(1)
	r.wipe(victim)
	r.kill(setOf(edge))
	r.start(victim | setOf(edge))
	r.now.doubtful = 0
	r.expectTenantServed()
}

func wallClock() command.Time { return command.Time(time.Now().UnixNano()) }

// attack sends the attacker's share, on a new connection whenever one is closed.
func (r *round) attack(ctx context.Context, a attacker, replies *replyCounts) {
	deadline := time.Now().Add(siegeLimit)
	going := func() bool { return !a.Done() && r.going() && ctx.Err() == nil && time.Now().Before(deadline) }
	for ; going(); time.Sleep(witnessPace) {
		conn, err := r.dialNative(a.user, a.at, replies.count)
		if err != nil {
			continue
		}
		for open := true; open && going(); {
			var volley []command.Command
			for size := 0; size < volleyBytes && !a.Done(); {
				cmd := a.Next(wallClock())
				if cmd == nil {
					time.Sleep(time.Millisecond)
					break
				}
				volley, size = append(volley, cmd), size+len(cmd)
			}
			open = conn.run(volley)
		}
		conn.Close()
	}
}

// fullness is that of the fullest replica.
func (r *round) fullness() (most float64) {
	for _, p := range r.cluster.Replicas {
		fullness, _ := strconv.ParseFloat(r.admin.info(r.ctx, p.Addr)["fullness"], 64)
		most = max(most, fullness)
	}
	return most
}

// checkpoint has every replica save one that was not begun yet. They are all asked
// at once, so one usually does for all.
func (r *round) checkpoint() {
	ctx, cancel := context.WithTimeout(r.ctx, r.patience())
	defer cancel()
	r.together(allReplicas, func(_ int, p *local.Process) {
		var err error
		if !r.await(func() bool { err = p.Checkpoint(ctx); return err == nil }) {
			r.broken("a checkpoint can be taken: for %v, %s said %v", r.patience(), p.Name, err)
		}
	})
}

// replyCounts counts replies by their error's prefix, or as OK.
type replyCounts struct {
	mu       sync.Mutex
	byPrefix map[string]int
}

func (c *replyCounts) count(reply command.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPrefix == nil {
		c.byPrefix = map[string]int{}
	}
	if code := reply.Code(); code == 0 {
		c.byPrefix["OK"]++
	} else {
		c.byPrefix[fmt.Sprint(code)]++
	}
}

// nativeConn speaks the protocol of edges, in which a client numbers its own commands.
type nativeConn struct {
	*upstream.Client
	// answered has a count for each pack of replies, and is closed with the connection.
	answered chan int
}

func (r *round) openNative(u user, p *local.Process) (*upstream.Client, error) {
	socket, err := net.DialTimeout("tcp", p.Addr, witnessTimeout)
	if err != nil {
		return nil, err
	}
	if r.tls != nil {
		socket = tls.Client(socket, r.tls)
	}
	client, _, err := upstream.Open(r.ctx, socket, u.name, u.secret, frame.Program{})
	return client, err
}

func (r *round) dialNative(u user, p *local.Process, onReply func(command.Reply)) (*nativeConn, error) {
	client, err := r.openNative(u, p)
	if err != nil {
		return nil, err
	}
	c := &nativeConn{client, make(chan int, volleyBytes)}
	go func() {
		defer close(c.answered)
		client.Listen(timeout, func(replies submit.Pack) {
			for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
				onReply(reply)
			}
			c.answered <- replies.Count()
		}, func(upstream.Pong) {})
	}()
	return c, nil
}

// run waits for the replies, and reports whether the connection is still open.
func (c *nativeConn) run(commands []command.Command) bool {
	var pack submit.Pack
	for i, cmd := range commands {
		pack = pack.Append(uint64(i), cmd)
	}
	if len(pack) > 0 {
		c.Send(pack, 0)
	}
	for due := len(commands); due > 0; {
		n, open := <-c.answered
		if !open {
			return false
		}
		due -= n
	}
	return true
}

// runNative sends commands, again and again until at least one of them has run.
func (r *round) runNative(u user, p *local.Process, commands []command.Command) {
	var replies replyCounts
	if len(commands) > 0 && !r.await(func() bool {
		conn, err := r.dialNative(u, p, replies.count)
		if err != nil {
			return false
		}
		defer conn.Close()
		return conn.run(commands) && replies.byPrefix["OK"] > 0
	}) {
		r.broken("a store with room takes new keys: at %s, %s got %v", p.Name, u.name, replies.byPrefix)
	}
}
