package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A group is a few keys that no request shares with another group, so that it can be judged alone.
type group struct {
	*flavour
	prefix, database string
	record           []*history.Request
	ids              [][]string // the TH.ONCE commands that it has had

	left      int  // requests until the clients move on
	unsettled int  // requests that are in flight, and writes whose outcome is unknown
	abandoned bool // the record lacks some requests, so nothing may be added to it
}

// groups has the clients of all processes race for the same few groups, and come back to old ones later.
type groups struct {
	sync.Mutex
	all    []*group
	active [6]*group
}

const (
	// maxUnsettled keeps a group's history within what the search can decide.
	maxUnsettled = 10
	// A pipeline that is this deep has a group to itself.
	deepPipeline = 20
)

func (gs *groups) create() *group {
	g := &group{flavour: &flavours[len(gs.all)%len(flavours)], database: "0"}
	g.prefix = fmt.Sprint(accountPrefix, "g", len(gs.all), "-")
	if rand.N(6) == 0 && !slices.ContainsFunc(g.commands, hasText) {
		g.prefix = fmt.Sprint(crowdedPrefix, len(gs.all), "-")
	}
	if g.speaksOnlyRESP() {
		g.database = Pick("0", "0", "7")
	}
	gs.all = append(gs.all, g)
	return g
}

func (gs *groups) choose() *group {
	place := &gs.active[rand.N(len(gs.active))]
	if g := *place; g != nil && g.left > 0 && g.unsettled <= maxUnsettled {
		return g
	}
	var next *group
	if len(gs.all) > 50 && rand.N(3) > 0 {
		next = Pick(gs.all...)
	}
	if next == nil || next.abandoned || next.unsettled > maxUnsettled/2 {
		next = gs.create()
	}
	*place, next.left = next, 20+rand.N(100)
	return next
}

// plan chooses a group, and what one client sends to it next.
func (ld *Load) plan() (g *group, requests []*history.Request) {
	ld.groups.Lock()
	defer ld.groups.Unlock()
	g, depth := ld.groups.choose(), Pick(1, 1, 1, 2, 3, 5)
	if rand.N(400) == 0 {
		g, depth = ld.groups.create(), deepPipeline+rand.N(Pick(50, 200, 700))
	}
	switch form := Pick(g.forms...); {
	case form == history.Watch:
		exec := ld.request(g, history.Multi)
		watch := ld.newRequest(g, history.Watch)
		watch.Keys, watch.WatchID, exec.WatchID = exec.Keys[:1], exec.ID, exec.ID
		requests = append(requests, watch, exec)
	case isOtherProtocol(form):
		requests = append(requests, ld.request(g, form))
	default:
		for ; len(requests) < depth; form = Pick(g.forms...) {
			if form != history.Watch && !isOtherProtocol(form) {
				requests = append(requests, ld.request(g, form))
			}
		}
	}
	g.left -= len(requests)
	g.unsettled += len(requests)
	return g, requests
}

// file adds finished requests to their group's record.
func (ld *Load) file(g *group, requests []*history.Request) {
	ld.groups.Lock()
	defer ld.groups.Unlock()
	inDoubt := func(r *history.Request) bool { return r.Outcome == history.Unknown && !r.OnlyReads() }
	for _, r := range requests {
		if !inDoubt(r) {
			g.unsettled--
		}
	}
	if len(requests) >= deepPipeline && g.unsettled > maxUnsettled/2 && slices.ContainsFunc(requests, inDoubt) {
		g.abandoned, requests = true, requests[:slices.IndexFunc(requests, inDoubt)]
	}
	g.record = append(g.record, requests...)
}

// visitGroups keeps three clients busy at a process. While it does not answer, more keep coming.
func (ld *Load) visitGroups(ctx context.Context, id int) {
	idle := make(chan *talk.Conn, 4)
	var busy atomic.Int32
	var clients sync.WaitGroup
	for last := ledger.Now(); ctx.Err() == nil; time.Sleep(ld.Rest) {
		if n := busy.Load(); n >= 3 && ledger.Now()-last < 400*time.Millisecond || n >= 40 || ld.lull.Load() {
			continue
		}
		last = ledger.Now()
		busy.Add(1)
		clients.Go(func() {
			defer busy.Add(-1)
			ld.visitOnce(id, idle)
		})
	}
	clients.Wait()
	for len(idle) > 0 {
		(<-idle).Close()
	}
}

func (ld *Load) visitOnce(id int, idle chan *talk.Conn) {
	var conn *talk.Conn
	select {
	case conn = <-idle:
	default:
		if conn = ld.cluster.RESP(id).Dial(); conn.Broken() {
			time.Sleep(20 * time.Millisecond)
			return
		}
	}
	g, requests := ld.plan()
	ld.play(conn, g, requests)
	ld.file(g, requests)
	if conn.Broken() {
		return
	}
	select {
	case idle <- conn:
	default:
		conn.Close()
	}
}

// play sends a plan. Now and then it names a short deadline, or hangs up before the reply.
func (ld *Load) play(conn *talk.Conn, g *group, requests []*history.Request) {
	conn.Patience = 2 * ld.cluster.Patience
	deadline := Pick(0, 0, 0, 0, 0, 0, 0, 3, 20)
	hangsUp := rand.N(150) == 0 || len(g.wrapped) > 0 && rand.N(50) == 0
	if hangsUp {
		conn.Patience = time.Microsecond + rand.N(3*time.Millisecond)
	}
	for _, r := range requests {
		r.Process, r.Hurried = conn.Process, deadline > 0 || hangsUp || len(requests) >= deepPipeline || ld.isAtItsShare(g)
	}
	setup := [][]string{{"SELECT", g.database}, {"TH.DEADLINE", strconv.Itoa(deadline)}}
	switch first := requests[0]; {
	case isOtherProtocol(first.Form):
		ld.fronts.send(first, conn.Patience)
	case first.Form == history.Watch:
		requests[1].Outcome, requests[1].Reply = history.Refused, history.Unsent
		if exchange(conn, setup, requests[:1]); first.Reply != "OK" {
			conn.Close() // or its next EXEC would decline
			return
		}
		time.Sleep(rand.N(5 * time.Millisecond))
		exchange(conn, nil, requests[1:])
	default:
		exchange(conn, setup, requests)
	}
}

// exchange pipelines requests behind some commands that set up the connection, and records the replies.
func exchange(conn *talk.Conn, setup [][]string, requests []*history.Request) {
	commands := slices.Clone(setup)
	for _, r := range requests {
		commands = append(commands, encode(r)...)
	}
	sent := ledger.Now()
	conn.Send(commands...)
	conn.Replies(len(setup))
	lastToRun := map[string]int{} // by key
	for _, r := range requests {
		replies, _ := conn.Replies(len(encode(r)))
		r.Sent, r.Done, r.Reply = sent, ledger.Now(), replies[len(replies)-1]
		r.Outcome = history.OutcomeOf(r.Reply)
		if r.Form == history.EndlessScript && r.Reply[0] == '-' || (r.Reply == "-ERR" || r.Reply == "-EXECABORT") && r.Form != history.Plain && r.Form != history.RoamingScript {
			r.Outcome = history.Refused // it passed a limit
		}
		if talk.IsError(r.Reply) {
			r.Error = conn.Text
		}
		for _, key := range r.Keys {
			if before, ok := lastToRun[key]; ok && before != r.ID {
				r.After = append(r.After, before)
			}
			if r.Outcome == history.Answered {
				lastToRun[key] = r.ID
			}
		}
	}
}

// relay begins a script that runs the commands in its arguments, each of which follows its length.
const relay = `local replies, at = {}, 1
while ARGV[at] do
  local last = at + ARGV[at]
  table.insert(replies, redis.pcall(unpack(ARGV, at + 1, last)))
  at = last + 1
end `

var scriptEndings = map[history.Form]string{
	history.Script:        "return replies",
	history.RoamingScript: "return replies",
	history.FailingScript: "return redis.error_reply('MINE on purpose')",
	history.EndlessScript: "while true do end",
}

func encode(r *history.Request) [][]string {
	switch r.Form {
	case history.Plain:
		return r.Commands
	case history.Watch:
		return [][]string{{"WATCH", r.Keys[0]}}
	case history.Multi:
		return slices.Concat([][]string{{"MULTI"}}, r.Commands, [][]string{{"EXEC"}})
	}
	declared := r.Keys
	if r.Form == history.RoamingScript {
		declared = r.Keys[:r.ID%2]
	}
	eval := append([]string{"EVAL", relay + scriptEndings[r.Form], strconv.Itoa(len(declared))}, declared...)
	for _, c := range r.Commands {
		eval = slices.Concat(eval, []string{strconv.Itoa(len(c))}, c)
	}
	return [][]string{eval}
}
