package rules

import (
	"strings"
	"testing"
)

func TestAWrongRuleForAccountsIsRefusedWithItsCause(t *testing.T) {
	for descriptors, want := range map[string]string{
		`{key: a, rate_limit: {algorithm: account}}`:                                                     "step must be charge, begin",
		`{key: a, rate_limit: {algorithm: account, step: end, meter: requests}}`:                         "meter must be tokens",
		`{key: a, rate_limit: {algorithm: account, step: end, meter: }}`:                                 "meter must be tokens",
		`{key: a, rate_limit: {algorithm: account, step: end, meter: cost, price: 2}}`:                   "price has no meaning",
		`{key: a, rate_limit: {algorithm: account, step: end, price: 0.5}}`:                              "price must be a whole number",
		`{key: a, rate_limit: {algorithm: account, step: end, price: -1}}`:                               "price must be a whole number",
		`{key: a, rate_limit: {algorithm: account, step: end, price: }}`:                                 "price is blank",
		`{key: a, rate_limit: {algorithm: account, step: end, price: 1000000000000001}}`:                 "price must be a whole number",
		`{key: a, rate_limit: {algorithm: account, step: end, unit: day}}`:                               "unit has no meaning",
		`{key: a, shadow_mode: true, rate_limit: {algorithm: account, step: end}}`:                       "shadow_mode",
		`{key: a, rate_limit: {unit: day, requests_per_unit: 1, step: end}}`:                             "add algorithm: account",
		`{key: a, rate_limit: {algorithm: account, step: end}}, {key: b, rate_limit: {unlimited: true}}`: "needs a domain of its own",
	} {
		_, err := Parse(File{"llm.yaml", []byte("{domain: llm, descriptors: [" + descriptors + "]}")})
		if err == nil || !strings.HasPrefix(err.Error(), "llm.yaml:1: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s got %v", descriptors, err)
		}
	}
}

func TestAWalkFindsTheRuleOfAnAccountAsMatchDoes(t *testing.T) {
	set, err := Parse(File{"llm.yaml", []byte(`{domain: llm, descriptors: [
		{key: step, value: a, rate_limit: {algorithm: account, step: begin}},
		{key: step, value: b, descriptors: [{key: level, value: a, rate_limit: {algorithm: account, step: end}}]}]}`)})
	if err != nil {
		t.Fatal(err)
	}
	all := []Entry{{"step", "a"}, {"step", "b"}, {LevelKey, "a"}, {LevelKey, "b"}, {"other", "a"}}
	for mix := range 5 * 5 * 5 {
		entries := []Entry{all[mix%5], all[mix/5%5], {CallKey, "c"}, all[mix/25]}
		var walk Walk
		walk.Begin(set.Domain("llm"))
		for _, entry := range entries {
			walk.Key([]byte(entry.Key))
			walk.Value([]byte(entry.Value))
			walk.Step()
		}
		if match, _ := set.Domain("llm").Match(entries); match.Rule != walk.Rule() {
			t.Errorf("%v matches %v, and walks to %v", entries, match.Rule, walk.Rule())
		}
	}
}
