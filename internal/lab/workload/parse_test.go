package workload

import (
	"strings"
	"testing"
)

func TestASlipInAWorkloadIsNamedWithItsLine(t *testing.T) {
	const good = `{"connections": 2, "phases": [{"seconds": 1, "rate": 200}], "streams": [
{"weight": 1, "prefix": "a:", "keys": 10, "key_bytes": 32, "amount": [1, 1500], "ops": {"add": 1}},
{"weight": 9, "prefix": "b:", "keys": 11, "key_bytes": 32, "amount": [1, 1], "ops": {"add": 1}}]}`
	if _, err := ParseSpec([]byte("\ufeff" + good)); err != nil {
		t.Fatal(err)
	}
	for _, slip := range []struct{ from, to, want string }{
		{`"weight": 9, `, "", `line 3: this stream has no "weight"`},
		{"1500", "1,500", `line 2: "amount" is`},
		{`"rate": 200`, `"rate": 200, "Rate": 20`, `line 1: "rate" is given twice`},
		{"}}]}", `}}]}, "faults": []}`, "line 3: invalid character ',' after top-level"},
		{"}}]}", "},}]}", "line 3: invalid character"},
		{"11", `"11"`, "line 3: json: cannot unmarshal"},
		{`"keys": 10`, `"kyes": 10`, `line 2: json: unknown field "kyes"`},
		{good, " ", "is empty"},
	} {
		if _, err := ParseSpec([]byte(strings.Replace(good, slip.from, slip.to, 1))); err == nil || !strings.Contains(err.Error(), slip.want) {
			t.Errorf("with %q for %q: %v", slip.to, slip.from, err)
		}
	}
}
