package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// watching is the name of every request of a watcher, which the other judges leave alone.
const watching = "WATCHING"

const (
	guardKey, turnKey = "guard", "turn"
	takeTurnScript    = "redis.call('SET', KEYS[1], ARGV[1]) local t = redis.call('TIME') return t[1] * 1e6 + t[2]"
)

// RunWatches is RunScripts with clients who number their turns under a WATCH. Each turn
// changes the watched key and changes it back, so only a WATCH that misses nothing keeps
// two clients from taking the same one.
func RunWatches(seed uint64, trace io.Writer) Result {
	return runScripts(seed, trace, func(c *clients) (judge func()) {
		ws := &watchers{clients: c, turns: map[int64]int64{}, touch: pick(c.rand, touches()...)}
		for range 3 {
			ws.watch()
		}
		return ws.judgeTimes
	})
}

// touches are pairs of writes that, from the second time on, leave the guard as they found it.
func touches() [][2]command.Command {
	del := command.Op{Kind: command.KindDel, Key: []byte(guardKey)}.Append(nil)
	return [][2]command.Command{
		{add(guardKey, 1).command, add(guardKey, -1).command},
		{add(guardKey, 1).command, del},
		{onValues("SET guard taken"), onValues("SET guard free")},
		{onValues("HSET guard f 1"), del},
	}
}

type watchers struct {
	*clients
	touch [2]command.Command
	// turns has the microsecond of each that is known to have been taken.
	turns map[int64]int64
}

// ask passes on the reply of a command that ran. Otherwise its watcher starts again.
func (ws *watchers) ask(cmd command.Command, then func(command.Reply)) {
	conn := ws.conn()
	if ws.stopped {
		return
	}
	if conn == nil {
		ws.after(20*ms, ws.watch)
		return
	}
	r := conn.send([]string{watching, guardKey}, cmd)
	var poll func()
	poll = func() {
		switch {
		case r.ran():
			then(r.reply)
		case r.reply != nil || conn.broken || ws.now > r.sentAt+500*ms:
			ws.after(20*ms, ws.watch)
		default:
			ws.after(ms, poll)
		}
	}
	poll()
}

func (ws *watchers) watch() {
	takesRoom := ws.chance(0.7)
	ws.ask(command.AppendWatch(nil, [][]byte{[]byte(guardKey)}, func([]byte) bool { return takesRoom }), func(reply command.Reply) {
		_, element, _ := reply.CutArray()
		version, _ := element.Version()
		if ws.chance(0.2) {
			ws.meddle(version)
		} else {
			ws.takeTurn(version, false)
		}
	})
}

// meddle sends the two writes by themselves, so that an add is blind.
func (ws *watchers) meddle(version command.Version) {
	ws.ask(ws.touch[0], func(command.Reply) {
		ws.ask(ws.touch[1], func(command.Reply) { ws.takeTurn(version, true) })
	})
}

func (ws *watchers) takeTurn(version command.Version, meddled bool) {
	ws.ask(get(turnKey).command, func(reply command.Reply) {
		last, _, _ := reply.Next()
		turn, _ := strconv.ParseInt(string(last.Bytes), 10, 64)
		turn++
		exec := slices.Concat(command.AppendGroup(nil, command.KindMulti, 4),
			new(script.Builder).Guard([][]byte{[]byte(guardKey)}, []command.Version{version}),
			eval(takeTurnScript, []string{turnKey}, fmt.Sprint(turn)), ws.touch[0], ws.touch[1])
		ws.ask(exec, func(reply command.Reply) {
			ws.judgeExec(reply, turn, meddled)
			ws.after(ws.upTo(30*ms), ws.watch)
		})
	})
}

func (ws *watchers) judgeExec(reply command.Reply, turn int64, meddled bool) {
	_, parts, ran := reply.CutArray()
	if !ran {
		ws.reached["refused an EXEC whose watched key had changed"]++
		return
	}
	ws.reached["ran an EXEC whose watched key had not changed"]++
	if _, taken := ws.turns[turn]; taken || meddled {
		ws.failf("WATCH missed a write: turn %d was taken before: %v; the guard was written meanwhile: %v", turn, taken, meddled)
	}
	ws.turns[turn], _, _ = parts.CutInt()
}

func (ws *watchers) judgeTimes() {
	var before int64
	for _, turn := range slices.Sorted(maps.Keys(ws.turns)) {
		if ws.turns[turn] <= before {
			ws.failf("the script of turn %d was told microsecond %d, and an earlier one %d", turn, ws.turns[turn], before)
		}
		before = ws.turns[turn]
	}
}
