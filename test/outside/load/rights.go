package load

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// balance is what the budgets of these trials hold. No reply has this number by chance.
const balance = "7654321"

var (
	// What a spender may not do with its own budget.
	raises = []string{
		"TH.ADD $ 5", "INCR $", "DECRBY $ -5", "INCRBYFLOAT $ 0.5", "SET $ 1", "GETSET $ 1", "MSET $ 1", "APPEND $ 0",
		"DEL $", "UNLINK $", "GETDEL $", "PEXPIRE $ 1", "PEXPIREAT $ 1", "RENAME $ $x", "TH.DEBIT $ -5", "TH.RESERVE $ h -5 60000",
	}
	// What others may not do with it either.
	uses = []string{"GET $", "MGET rival:a $", "TH.DEBIT $ 0", "TH.DEBIT $ 5", "TH.INSPECT $", "TH.ALL DEBIT $ 5", "RENAME $ rival:loot", "TH.RESERVE $ h 5 60000"}
)

// disguise wraps a command in something that a check of rights might not look into.
func disguise(command []string, key, id string) [][]string {
	call := "return redis.call(unpack(ARGV))"
	return Pick(
		[][]string{command},
		[][]string{{"MULTI"}, command, {"EXEC"}},
		[][]string{slices.Concat([]string{"TH.ONCE", id, "1000"}, command)},
		[][]string{slices.Concat([]string{"EVAL", call, "1", key}, command)},
		[][]string{slices.Concat([]string{"EVAL", call, "0"}, command)},
		[][]string{{"MULTI"}, slices.Concat([]string{"EVAL", strings.Replace(call, "call", "pcall", 1), "1", key}, command), {"EXEC"}},
	)
}

// trespass has a spender try to raise its budget, and a rival and a stranger try to read or change it.
func trespass(at attempt) {
	budget := "acme:" + at.key
	defer at.a.Do("DEL", budget)
	if at.a.Do("SET", budget, balance) != "OK" {
		return
	}
	user, tries, promises := cluster.Spender, raises, []int{79, 80}
	if Pick(true, false) {
		user, tries, promises = Pick(cluster.Rival, cluster.Rival, ""), slices.Concat(raises, uses), []int{79}
	}
	commands := disguise(talk.Commands(Pick(tries...), budget)[0], budget, Pick("acme:", "rival:")+at.key)
	intruder := at.cluster.As(user, at.b.Endpoint).Dial()
	defer intruder.Close()
	replies, _ := intruder.Pipeline(commands...)
	replies = append(replies, at.cluster.As(user, at.cluster.HTTP(at.b.Process).Within(at.a.Patience)).Post("TH.ADD", budget, "5"))
	if left := at.a.Do("GET", budget); talk.Answered(left) {
		leaked := user != cluster.Spender && strings.Contains(fmt.Sprint(replies), balance)
		at.ledger.Of(promises...).Expect(left == balance && !leaked, "user %q sent %v, got %v, and left %s of %s", user, commands, replies, left, balance)
	}
	if user != cluster.Spender {
		at.trespassOverGRPC(user)
	}
}

func (at attempt) trespassOverGRPC(user string) {
	edge := at.cluster.As(user, at.cluster.GRPC(Pick(cluster.Edges...)).Within(at.a.Patience))
	if reply, _ := at.fronts.askEnvoyService(edge, 1, "account", "anybody"); talk.Answered(reply) {
		at.ledger.Of(79).Expect(reply == "-NOPERM", "user %q got the verdict %s from Envoy's service", user, reply)
	}
}

// foreignID has a rival go for the ids of another tenant's requests, before and after those are made.
func foreignID(at attempt) {
	budget, id := "acme:"+at.key, "acme:id:"+at.key
	defer at.a.Do("DEL", budget, "rival:"+at.key)
	if at.a.Do("SET", budget, balance) != "OK" {
		return
	}
	as := func(user string, e talk.Endpoint) talk.Endpoint { return at.cluster.As(user, e.Within(at.a.Patience)) }
	web := at.cluster.HTTP(at.b.Process)
	rival := as(cluster.Rival, at.b.Endpoint).Dial()
	defer rival.Close()
	pry := func() string {
		replies, _ := at.on(rival, fmt.Sprintf("TH.ONCE %s 60000 TH.DEBIT rival:$ 0|TH.ONCE @http:spender:%[1]s 60000 TH.DEBIT rival:$ 0|"+
			"TH.ONCE %[1]s 60000 TH.DEBIT acme:$ 21|TH.LIST IDS acme: 0|TH.FORGET %[1]s|TH.PURGE IDS acme: 0|SCAN 0 MATCH acme:*", id))
		return fmt.Sprint(replies, as(cluster.Rival, web).Post("TH.ONCE", id, "60000", "TH.DEBIT", "rival:"+at.key, "0"))
	}
	debit := []string{"TH.ONCE", id, "60000", "TH.DEBIT", budget, "21"}
	pry()
	first, second := as(cluster.Spender, at.a.Endpoint).Ask(debit...), as(cluster.Spender, web).Post(debit...)
	learned := pry()
	at.ledger.Of(81).Expect(!strings.Contains(learned, "acme:") && !strings.Contains(learned, "[ 1 7654"), "a rival learned: %s", learned)
	if talk.Answered(first) && talk.Answered(second) {
		at.ledger.Of(81).Expect(first == "[ 1 7654300 ]" && second == "[ 1 7654279 ]", "after a rival went for their ids, two debits got %s and %s", first, second)
	}
}
