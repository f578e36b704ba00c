package status

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func tableOf(answers ...Answer) string {
	var text strings.Builder
	Combine(answers).WriteTable(&text)
	return text.String()
}

func TestTenantsAreSummedOverTheReplicas(t *testing.T) {
	part := func(id int, usedBytes int64, keys ...usage.RefusedKey) Answer {
		r := voter(id, 1)
		r.Usage = usage.Report{MostRefused: keys, Tenants: []usage.Figures{
			{Name: "acme", Total: usage.Outcomes[uint64]{Granted: 1500, Refused: 900}},
			{Name: "globex", Total: usage.Outcomes[uint64]{Refused: 3, Failed: 1}, PerSecond: usage.Outcomes[float64]{Refused: 0.2}},
		}}
		r.TenantRoom = []replica.TenantRoom{{Name: "acme", UsedBytes: usedBytes, ShareBytes: 4 << 20, Refusals: 2}, {Name: "globex", UsedBytes: 100}}
		r.SharesOverbooked, r.RoomForSharesBytes = true, 2<<20
		return Answer{Report: r}
	}
	ann, bob := usage.RefusedKey{Tenant: "globex", Key: "globex:ann", Times: 2}, usage.RefusedKey{Tenant: "acme", Key: "acme:\tbob\n", Times: 3}
	got := tableOf(part(0, 3<<20, bob, ann), part(1, 1<<20, ann), Answer{Err: errors.New("refused")})
	const want = `
TENANT  GRANTED  REFUSED  FAILED  GRANTED/S  REFUSED/S  FAILED/S  NO ROOM  SHARE  ROOM
globex  0        6        2       0          1          0         0        -      100B
acme    3,000    1,800    0       0          0          0         4        4MiB   3MiB 75%
the tenants' shares add up to more than 2MiB, so no room is kept for any
the tenants' counts are those of only 2 of 3 replicas

REFUSED LATELY  TENANT  KEY
4               globex  "globex:ann"
3               acme    "acme:\tbob\n"
`
	if !strings.Contains(got, want) {
		t.Errorf("got\n%s\nwhich lacks\n%s", got, want)
	}
}

func TestManyTenantsMakeAShortTable(t *testing.T) {
	r := voter(0, 1)
	for i := range 1000 {
		r.Usage.Tenants = append(r.Usage.Tenants, usage.Figures{Name: fmt.Sprint("t", i), Total: usage.Outcomes[uint64]{Refused: uint64(i)}})
	}
	if got := tableOf(Answer{Report: r}); !strings.Contains(got, "ROOM\nt999 ") || !strings.Contains(got, "\nand 980 more") || strings.Contains(got, "t979") {
		t.Error(got)
	}
}
