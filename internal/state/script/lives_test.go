package script

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Each commit runs 75 ms after its draft.
func TestALifeIsWholeThoughItsScriptUsesTheKeyAgain(t *testing.T) {
	for _, c := range []struct{ before, source, left string }{
		{"strlen k", "c('set',k,0,'px',5000,'nx') c('incr',k) return c('pttl',k)", "5000"},
		{"strlen k", "c('incr',k) c('pexpire',k,5000) return c('get',k)", "5000"},
		{"strlen k", "c('hset',k,'a',1) c('pexpire',k,5000) c('hset',k,'b',2) return c('ttl',k)", "5000"},
		{"strlen k", "c('set',k,'owner','px',5000) c('append',k,'s') return c('get',k)", "5000"},
		{"strlen k", "c('set',k,'owner','px',5000) return c('pexpiretime',k)", "4925"},
		{"set k 1 px 5000", "c('set',k,0,'px',5000,'nx') c('incr',k) return c('pttl',k)", "4925"},
		{"set k old px 5000", "c('pexpire',k,5000,'nx') return c('append',k,'er')", "4925"},
	} {
		m, late := quota.NewMachine(quota.Config{Chunks: 1}), epoch.PlusMs(75)
		new(Local).Run(m, onValues(c.before), epoch)
		call := new(Builder).Eval([]byte("local c, k = redis.call, KEYS[1] "+c.source), [][]byte{[]byte("k")}, nil, false)
		reply := apply(m, draft(newWorker(), m, epoch, call)[0].commit, late)
		if left := apply(m, command.Op{Kind: command.KindPTTL, Key: []byte("k")}.Append(nil), late).String(); reply.NeedsRunner() || left != c.left {
			t.Errorf("after %s, %s gets %v and leaves %s ms", c.before, c.source, reply, left)
		}
	}
}
