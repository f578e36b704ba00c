//go:build !race

package agreement

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// statements are lines of Lua. ARGV has an amount, a life, an id, the name of a hold, a plan and a text.
var statements = []string{
	`redis.pcall('GET', KEYS[1])`,
	`redis.pcall('PTTL', KEYS[2])`,
	`redis.pcall('TIME')`,
	`redis.pcall('INCRBY', KEYS[1], ARGV[1])`,
	`redis.pcall('SET', KEYS[2], ARGV[1], 'KEEPTTL')`,
	`redis.pcall('SET', KEYS[1], ARGV[6], 'PX', ARGV[2])`,
	`redis.pcall('APPEND', KEYS[1], ARGV[1])`,
	`redis.pcall('PEXPIRE', KEYS[1], ARGV[2])`,
	`redis.pcall('DEL', KEYS[2])`,
	`redis.pcall('HINCRBY', KEYS[1], ARGV[3], ARGV[1])`,
	`redis.pcall('SADD', KEYS[2], ARGV[4])`,
	`redis.pcall('ZADD', KEYS[1], ARGV[1], ARGV[6])`,
	`redis.pcall('RPUSH', KEYS[2], ARGV[6], ARGV[6], ARGV[6], ARGV[6], ARGV[6])`,
	`redis.pcall('LTRIM', KEYS[2], ARGV[1], -1)`,
	`redis.pcall('TH.DEBIT', KEYS[1], ARGV[1])`,
	`redis.pcall('TH.RESERVE', KEYS[1], ARGV[4], ARGV[1], ARGV[2])`,
	`redis.pcall('TH.SETTLE', KEYS[1], ARGV[4], ARGV[1])`,
	`redis.pcall('TH.TAKE', KEYS[2], 1, 7, ARGV[2])`,
	`redis.pcall('TH.ONCE', ARGV[3], ARGV[2], 'INCR', KEYS[1])`,
	`redis.pcall('TH.SPEND', KEYS[1], ARGV[1], 'PLAN', ARGV[5], 'THEN', KEYS[2])`,
	`redis.pcall('TH.HOLD', ARGV[3], ARGV[2], 'SPEND', KEYS[1], ARGV[1], 'PLAN', ARGV[5], 'THEN', KEYS[2])`,
	`redis.pcall('TH.CLOSE', ARGV[3], 'SPEND', KEYS[1], ARGV[1], 'PLAN', ARGV[5], 'THEN', KEYS[2])`,
}

// call is an EVAL of a few statements, which returns all their replies.
func (w *world) call() command.Command {
	lines := make([]string, 1+w.IntN(4))
	for i := range lines {
		lines[i] = among(w, statements...)
	}
	source := "return {" + strings.Join(lines, ", ") + "}"
	args := [][]byte{
		fmt.Append(nil, w.Int64N(12)), fmt.Append(nil, w.lifeMs()), w.id(), among(w, w.holds...), among(w, w.plans...),
		bytes.Repeat([]byte{'t'}, among(w, 1, 30, 700)),
	}
	return slices.Clone(new(script.Builder).Eval([]byte(source), [][]byte{w.key(), w.key()}, args, false))
}

// commitOf runs a command on a draft, with choices that a runner seldom makes. It may return nil.
func (w *world) commitOf(c command.Command) command.Command {
	if _, body, _ := c.Numbering(); c.IsChained() || body.Kind() == command.KindPlan || body.Kind() == command.KindInspect {
		return nil
	}
	d, reads := w.draft, eval.ReadsOf(c)
	d.Begin(w.original.Store(), w.batch.Stamp)
	d.Loader.Load(w.original.Store(), reads, 0)
	d.Start(reads, 0)
	if w.IntN(3) == 0 {
		d.Now()
	}
	d.Insist(among(w, 0, 0, command.InsistFor(100), command.InsistFor(2000)))
	for part := range c.Parts() {
		if !d.IsHeldUp(part) {
			d.Apply(nil, part)
		}
	}
	if commit, ok := d.Commit(nil, c, command.AppendOK(nil)); ok {
		return commit
	}
	return nil
}
