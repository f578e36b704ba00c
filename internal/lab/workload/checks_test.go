package workload

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func specWith(op, checks string) (Spec, error) {
	return ParseSpec([]byte(`{"connections": 1, "phases": [{"seconds": 1}], "streams": [
		{"weight": 1, "keys": 1050, "key_bytes": 20, "amount": [1, 9], "ops": {"` + op + `": 1}, "checks": [` + checks + `]}]}`))
}

func TestTheKeysOfATaggedCallHaveOneTag(t *testing.T) {
	spec, err := specWith("call", `{"op": "take", "shared_by": 10, "limit": 1, "period_ms": 1}, {"op": "debit"}, {"op": "debit", "shared_by": 100}`)
	if err != nil {
		t.Fatal(err)
	}
	spec.TagKeys()
	source, tag, customers := NewSource(spec, "run"), regexp.MustCompile(`\{.*\}`), map[string]bool{}
	for range 2000 {
		var r Request
		source.Next(&r)
		tags := tag.FindAllString(string(source.streams[0].encode(nil, &r)), -1)
		if len(tags) != 3 || len(slices.Compact(tags)) != 1 {
			t.Fatalf("a call has the tags %v", tags)
		}
		customers[tags[0]] = true
	}
	if len(customers) != 11 {
		t.Errorf("1,050 users in hundreds have %d tags", len(customers))
	}
}

func TestBadChecksAreRefused(t *testing.T) {
	for _, c := range []struct{ op, checks, want string }{
		{"debit", `{"op": "debit"}`, "only request or only call"},
		{"call", `{"op": "debit"}, {"op": "then"}`, "must follow a spend"},
		{"call", `{"op": "debit", "allowance": 5}`, "may have an allowance"},
		{"call", ``, "1 to 8 checks"},
		{"call", `{"op": "reserve"}`, "a call none"},
		{"request", `{"op": "reserve"}, {"op": "reserve"}`, "check 2"},
		{"request", `{"op": "take"}`, "with a limit"},
		{"call", `{"op": "debit", "shared_by": 3}, {"op": "debit", "shared_by": 10}`, "must divide"},
	} {
		if _, err := specWith(c.op, c.checks); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s of %s: %v", c.op, c.checks, err)
		}
	}
}
