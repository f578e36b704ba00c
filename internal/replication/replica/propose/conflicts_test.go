package propose

import (
	"reflect"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestABatchSaysThatAnAccountReadsTheTiers(t *testing.T) {
	hashKey, charge := keyed.Random(), account.Command{Op: account.OpCharge, Path: []byte("acme/lab")}
	got, want := paxos.NewKeys(hashKey), paxos.NewKeys(hashKey)
	want.Use([]byte("acme/"), paxos.Write)
	want.Use(command.AppendPlanID(nil, []byte(command.AllTiers)), paxos.Read)
	if _, err := new(Conflicts).Describe(charge.Append(nil), got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it uses %v, not %v: %v", got, want, err)
	}
}
