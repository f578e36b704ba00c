package resp

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestGuessedKeysMakeRoomForOneThatIsUsed(t *testing.T) {
	const lookBack = `"for back = 0, 1439 do local used = redis.call('GET', 'use:' .. back) if used then return redis.call('INCRBY', 'carried', used) end end"`
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	dial(t, addr).play("SET use:1 7 → OK\nEVAL " + lookBack + " 0 → 7")
}

func TestAGuessOfAnotherSlotFailsNoScript(t *testing.T) {
	const write, read = `"return redis.call('SET', KEYS[1] .. ':limit', 5)"`, `"return redis.call('GET', KEYS[1]) or redis.call('GET', 'default')"`
	w := dial(t, localtest.Start(t, local.Config{Groups: 2, Replicas: 1, Edges: 1}).Edges[0].Addr)
	w.play("TH.DEADLINE 0 → OK")
	for customer := range 10 {
		w.play(fmt.Sprintf("EVAL %[1]s 1 {%[3]d}:ann → OK\nEVAL %[1]s 1 {%[3]d} → OK\nEVAL %[2]s 1 {%[3]d}:limit → \"5\"", write, read, customer))
	}
}
