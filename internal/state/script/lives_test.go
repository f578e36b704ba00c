package script

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func onTwoKeys(source string) command.Command {
	return new(Builder).Eval([]byte("local c, k, j = redis.call, KEYS[1], KEYS[2] "+source), words("k j"), nil, false)
}

func lifeLeft(m *quota.Machine, at command.Time) string {
	return apply(m, command.Op{Kind: command.KindPTTL, Key: []byte("k")}.Append(nil), at).String()
}

// Each commit runs 75 ms after its draft.
func TestALifeIsWholeThoughItsScriptUsesTheKeyAgain(t *testing.T) {
	for _, c := range []struct{ before, source, left string }{
		{"strlen k", "c('set',k,0,'px',5000,'nx') c('incr',k) return c('pttl',k)", "5000"},
		{"strlen k", "c('incr',k) c('pexpire',k,5000) return c('get',k)", "5000"},
		{"strlen k", "c('hset',k,'a',1) c('pexpire',k,5000) c('hset',k,'b',2) return c('ttl',k)", "5000"},
		{"strlen k", "c('set',k,'owner','px',5000) c('append',k,'s') return c('get',k)", "5000"},
		{"set k 1 px 5000", "c('set',k,0,'px',5000,'nx') c('incr',k) return c('pttl',k)", "4925"},
		{"set k old px 5000", "c('pexpire',k,5000,'nx') return c('append',k,'er')", "4925"},
		{"strlen k", "c('set',k,'owner','px',5000) return c('time')", "5000"},
		{"strlen k", "c('time') c('set',k,1,'px',5000) c('append',k,'s') return c('pttl',k)", "5000"},
		{"strlen k", "c('time') c('set',k,'1','px',5000,'get') return c('incrbyfloat',k,1)", "5000"},
		{"set k 1", "c('time') if c('pttl',k) < 0 then c('pexpire',k,5000) end", "5000"},
		{"set k old px 900", "c('zadd',j,c('time')[1],'a') return c('pexpire',k,5000,'gt')", "5000"},
		{"strlen k", "c('th.window',j,1,10,60000) c('hset',k,'a',1) return c('pexpire',k,5000)", "5000"},
		{"strlen k", "c('time') c('set',j,'owner','px',5000) return c('rename',j,k)", "5000"},
		{"set k old px 5000", "c('time') c('set',j,'owner','px',4000) return c('append',k,'er')", "4925"},
		{"set k 1 px 5000", "c('time') c('set',j,1,'px',5000) return c('incr',k)", "4925"},
	} {
		m, late := quota.NewMachine(quota.Config{Chunks: 1}), epoch.PlusMs(75)
		new(Local).Run(m, onValues(c.before), epoch)
		call := onTwoKeys(c.source)
		reply := apply(m, runInDraft(newWorker(), m, epoch, call)[0].commit, late)
		if left := lifeLeft(m, late); reply.NeedsRunner() || left != c.left {
			t.Errorf("after %s, %s gets %v and leaves %s ms", c.before, c.source, reply, left)
		}
	}
}

func TestALifeThatCannotBeMovedIsDraftedAgain(t *testing.T) {
	for _, c := range []struct{ before, source string }{
		{"strlen k", "c('set',k,'owner','px',5000) return c('pexpiretime',k)"},
		{"set k old px 5000", "return c('set',k,'new','px',c('pttl',k))"},
		{"set k old px 9000", "return c('pexpire',k,5000,'lt')"},
		{"strlen k", "local t = c('time') c('set',j,'a','px',5000) return c('set',k,'b','pxat',t[1]*1000+math.floor(t[2]/1000)+5000)"},
	} {
		m := quota.NewMachine(quota.Config{Chunks: 1})
		new(Local).Run(m, onValues(c.before), epoch)
		commit := runInDraft(newWorker(), m, epoch, onTwoKeys(c.source))[0].commit
		if reply := apply(m, commit, epoch.PlusMs(75)); !reply.NeedsRunner() {
			t.Errorf("75 ms after its draft, %s gets %v", c.source, reply)
		}
		if reply := apply(m, commit, epoch.PlusMs(25)); reply.NeedsRunner() || lifeLeft(m, epoch.PlusMs(25)) != "4975" {
			t.Errorf("25 ms after its draft, %s gets %v and leaves %s ms", c.source, reply, lifeLeft(m, epoch.PlusMs(25)))
		}
	}
}

func TestAllThatATransactionMakesLivesItsWholeLife(t *testing.T) {
	once := command.Op{Kind: command.KindIncrBy, Key: []byte("j"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 1000))
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 1, TTLMs: 1000}.Append(nil)
	m := quota.NewMachine(quota.Config{Chunks: 1})
	new(Local).Run(m, onValues("set k 10"), epoch)
	apply(m, runInDraft(newWorker(), m, epoch, transaction(once, reserve, onValues("set text owner px 1000")))[0].commit, epoch.PlusMs(75))
	look := transaction(once, command.Op{Kind: command.KindIncrBy, Key: []byte("k")}.Append(nil), onValues("strlen text"))
	for i, want := range []string{"[1 9 5]", "[2 10 0]"} {
		if got := new(Local).Run(m, look, epoch.PlusMs(1074+3*int64(i))).String(); got != want {
			t.Errorf("the id's reply, the balance and the text's length are %s, and not %s", got, want)
		}
	}
}

func TestTheReceiptOfACloseThatWasHeldUpLivesItsWholeLife(t *testing.T) {
	joint := command.Joint{Kind: command.KindClose, Name: []byte("call"), LifeMs: 60_000}
	closing := joint.AppendCheck(joint.AppendHead(nil, 1), command.Op{Kind: command.KindDebit, Key: []byte("k"), N: 1})
	m := quota.NewMachine(quota.Config{Chunks: 1})
	if reply := apply(m, runInDraft(newWorker(), m, epoch, transaction(closing))[0].commit, epoch.PlusMs(75)); reply.NeedsRunner() {
		t.Fatal("the commit failed")
	}
	for i, want := range []string{"[0 [1 -1", "[0 [1 -2"} {
		if got := apply(m, closing, epoch.PlusMs(60_074+2*int64(i))).String(); !strings.HasPrefix(got, want) {
			t.Errorf("a repeat gets %s, and not %s", got, want)
		}
	}
}
