package envoy

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestADomainThatMayBeKeptTogetherUnseenGetsNoTag(t *testing.T) {
	owned, _ := slot.NewOwnership(slot.Store{Name: "eu", Prefixes: []string{"llm:"}}, slot.Part(0, 2))
	shown := &owned.Screened([]string{"shop:"}).Store
	replies := make(chan command.Code, 1)
	s := ByDomain{Backend: submittest.New(submittest.Options{}), Store: func() (*slot.Store, bool) { return shown, true }}.Open(func(pack submit.Pack) {
		_, reply, _, _ := pack.Next()
		replies <- command.Reply(reply).Code()
	})
	defer s.Close()
	for key, want := range map[string]command.Code{"llm:account=acme": command.CodeNoPerm, "shop:account=acme": 0} {
		s.Submit(submit.Pack(nil).Append(0, command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: 1}.Append(nil)), submit.Terms{})
		if got := <-replies; got != want {
			t.Errorf("%s got the code %d", key, got)
		}
	}
}
