package rules

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestParsedRules(t *testing.T) {
	set := mustParse(t, `---
domain: d
descriptors:
  - key: plain
    shadow_mode: yes
    rate_limit: &hourly {unit: Hour, requests_per_unit: 10}
  - key: merged
    value: 404
    quota_mode: true
    rate_limit: {<<: *hourly, requests_per_unit: 20, charge: admitted}
  - key: blocked
    rate_limit: {unit: month}
  - key: free
    rate_limit: {unlimited: true, name: vip, replaces: [{name: a}, {name: b}]}
---
domain: d
descriptors:
  - key: bucket
    rate_limit: {algorithm: bucket, period: 250ms, requests_per_unit: 5, burst: 7}
  - key: budget
    rate_limit: {algorithm: budget, charge: always}
---
`)
	for entry, want := range map[string]Rule{
		"plain":      {Limit: 10, Period: time.Hour, Shadow: true},
		"merged=404": {Limit: 20, Period: time.Hour, Quota: true, Charge: Admitted, StatesCharge: true},
		"blocked":    {Period: 30 * day},
		"free":       {Unlimited: true, Name: "vip", Replaces: []string{"a", "b"}},
		"bucket":     {Algorithm: Bucket, Charge: Admitted, Limit: 5, Period: 250 * time.Millisecond, Burst: 7},
		"budget":     {Algorithm: Budget, Charge: Always, StatesCharge: true},
	} {
		if match, _ := set.Domain("d").Match(descriptor(entry)); !reflect.DeepEqual(match.Rule, &want) {
			t.Errorf("%s: got %+v, want %+v", entry, match.Rule, want)
		}
	}
}

func TestBadFilesAreRefusedWithTheirLine(t *testing.T) {
	const list = "domain: d\ndescriptors:\n"
	const limit = list + "- key: k\n  rate_limit:\n    " // continues on line 5
	for text, want := range map[string]string{
		"":                             "1: the file is empty",
		"descriptors: []":              "1: domain is required",
		list + "- key: a\n- key: a: b": "4: mapping values are not allowed",
		list + "  key: a":              "3: descriptors must be a list",
		list + "- a":                   "3: expected fields",
		list + "- value: v":            "3: key is required",
		list + "- key: a\n- key: a":    `4: key "a" with value "" appears twice`,

		list + "- key: a\n  shadow: true":          "4: shadow is not known here",
		list + "- key: a\n  shadow_mode: perhaps":  "4: shadow_mode must be true or false",
		list + "- key: a\n  share_threshold: true": "4: share_threshold needs a value with a *",
		list + "- key: a\n  metadata: [1]":         "4: metadata must be a mapping",
		list + "- &a {key: a, descriptors: [*a]}":  "3: a file may hold",

		limit + "unit: day\n    requests_per_unit:":                                    "6: requests_per_unit is blank",
		limit + "unit: day\n    requests_per_unit: 1,000":                              `6: requests_per_unit must be a whole number from 0 to 4294967295, in plain digits without quotes, not "1,000"`,
		limit + "{algorithm: bucket, unit: day, requests_per_unit: 1, burst: }":        "5: burst is blank",
		limit + "{unit: day, unit_multiplier: 0}":                                      "5: unit_multiplier must be at least 1",
		limit + "{period: 1s, unit_multiplier: 2}":                                     "5: unit_multiplier has no meaning",
		limit + "unit: fortnight":                                                      "5: unit must be second",
		limit + "unit: day\n    requests_per_unit: -1":                                 "6: requests_per_unit must be a whole number",
		limit + "unit: day\n    requests_per_unit: 0.5":                                "6: requests_per_unit must be a whole number",
		limit + "unlimited: true\n    unit: day":                                       "6: unit has no meaning",
		limit + "name: n\n    replaces:\n    - name: n":                                "7: name must be that of another rule",
		limit + "period: 1500us":                                                       "5: period must be whole milliseconds",
		limit + "period: 1s\n    unit: day":                                            "6: unit has no meaning",
		limit + "unit: day\n    burst: 3":                                              "6: burst has no meaning",
		limit + "unit: day\n    charge: never":                                         "6: charge must be always or admitted",
		limit + "algorithm: leaking":                                                   "5: algorithm must be",
		limit + "algorithm: bucket\n    unit: day":                                     "5: requests_per_unit must be at least 1",
		limit + "{algorithm: bucket, unit: day, requests_per_unit: 1, burst: 50000}":   "5: burst is too large",
		limit + "plan: pro":                                                            "5: plan has no meaning",
		limit + "{algorithm: budget, charge: always, plan: a@}":                        "5: plan must be name or",
		limit + "{algorithm: budget, charge: always, up_to: true}":                     "5: up_to needs charge: admitted",
		limit + "{algorithm: budget, charge: always, sources: []}":                     "5: sources must list",
		limit + "{algorithm: budget, charge: always, sources: [{plan: a}, {plan: b}]}": "5: name must differ",
		limit + "algorithm: budget":                                                    "5: charge is required",
		limit + "algorithm: budget\n    requests_per_unit: 1000":                       "6: requests_per_unit has no meaning",
	} {
		_, err := Parse(File{Name: "bad.yaml", Text: []byte(text)})
		if err == nil || !strings.HasPrefix(err.Error(), "bad.yaml:"+want) {
			t.Errorf("%q:\ngot  %v\nwant bad.yaml:%s", text, err, want)
		}
	}
}

func TestASyntaxErrorNamesWhatCannotBeSeen(t *testing.T) {
	for text, want := range map[string]string{
		"domain: d\ndescriptors:\n\t- key: a": "line 3 is indented with a tab",
		"domain:\u00a0d\ndescriptors: []":     "line 1 has a no-break space",
		"```yaml\ndomain: d\n```":             "line 1 is a Markdown fence",
	} {
		if _, err := Parse(File{Name: "f", Text: []byte(text)}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q got %v, not %s", text, err, want)
		}
	}
}

func TestWhatHasNoEffectOrIsGuessedGetsAWarning(t *testing.T) {
	const list = "domain: d\ndescriptors:\n"
	const limit = list + "- key: k\n  rate_limit:\n    " // continues on line 5
	for text, want := range map[string]string{
		list + "- key: a\n  rate_limit:":       "4: rate_limit is blank",
		list + "- key: a\n  value:":            "4: value is blank",
		list + "- key: a\n  value: “free”":     "4: value is in curly quotes",
		list + "- key: a*":                     "3: key is matched as it is written",
		list + "- key: a\n  shadow_mode: true": "4: shadow_mode has no effect without a rate_limit",

		list + "- key: a\n  value: /login\u00a0":    "4: value has the invisible character U+00A0 (a no-break space)",
		list + "- key: a\n  value: \u200b/login":    "4: value has the invisible character U+200B",
		list + "- key: a\n  value: >\n    /login\n": "4: value has the invisible character U+000A (a line break",
		list + "- key: a\n  value: '/login '":       "4: value has the invisible character U+0020",
		"domain: d\u2060":                           "1: domain has the invisible character U+2060",

		limit + "unit: day":                                  "5: requests_per_unit is missing",
		limit + "{unit: day, requests_per_unit: 010}":        "5: requests_per_unit begins with 0, so YAML reads 010 as 8",
		limit + "{unlimited: true, requests_per_unit: 5}":    "5: requests_per_unit has no effect",
		limit + "{unlimited: true, replaces: [{name: who}]}": `3: replaces has no effect, since no rule of this domain has the name "who"`,
	} {
		set, err := Parse(File{Name: "odd.yaml", Text: []byte(text)})
		if err != nil {
			t.Errorf("%q: %v", text, err)
		} else if len(set.Warnings) != 1 || !strings.HasPrefix(set.Warnings[0], "odd.yaml:"+want) {
			t.Errorf("%q:\ngot  %q\nwant odd.yaml:%s", text, set.Warnings, want)
		}
	}
	clean := limit + "{name: n, unit: day, requests_per_unit: 0}\n- {key: vip, value: Zoë 李, rate_limit: {unlimited: true, replaces: [{name: n}]}}"
	if warnings := mustParse(t, clean).Warnings; warnings != nil {
		t.Errorf("a clean file got %q", warnings)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(tree)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse(File{Name: "f", Text: []byte(text)}); err != nil && !strings.HasPrefix(err.Error(), "f:") {
			t.Fatalf("the error does not name its file: %v", err)
		}
	})
}
