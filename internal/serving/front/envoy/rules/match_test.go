package rules

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func mustParse(t *testing.T, text string) *Set {
	t.Helper()
	set, err := Parse(File{Name: "rules.yaml", Text: []byte(text)})
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// descriptor reads "a=1,b=2".
func descriptor(text string) (entries []Entry) {
	for part := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(part, "=")
		entries = append(entries, Entry{key, value})
	}
	return entries
}

const tree = `
domain: shop
descriptors:
  - key: path
    rate_limit: {name: bare, unit: second, requests_per_unit: 1}
    descriptors:
      - key: user
        rate_limit: {name: nested, unit: minute, requests_per_unit: 1}
  - key: path
    value: /api/*/edit
    rate_limit: {name: middle, unit: second, requests_per_unit: 1}
  - key: path
    value: /api/*
    rate_limit: {name: trailing, unit: second, requests_per_unit: 1}
  - key: path
    value: /api/login
    rate_limit: {name: exact, unit: second, requests_per_unit: 1}
  - key: path
    value: /health
  - key: file
    value: "*.pdf"
    share_threshold: true
    descriptors:
      - key: user
        detailed_metric: true
        rate_limit: {name: pooled, algorithm: bucket, period: 90s, requests_per_unit: 1}
  - key: region
    value_to_metric: true
    descriptors:
      - key: account
        rate_limit: {name: prepaid, algorithm: budget, charge: admitted}
`

func TestMatch(t *testing.T) {
	domain := mustParse(t, tree).Domain("shop")
	for _, c := range []struct{ why, descriptor, rule, key, detail string }{
		{"an exact value beats earlier patterns", "path=/api/login", "exact", "shop:path=/api/login#w1000", "path_/api/login"},
		{"the first pattern wins", "path=/api/7/edit", "middle", "shop:path=/api/7/edit#w1000", "path_/api/*/edit"},
		{"a pattern beats the bare key", "path=/api/7", "trailing", "shop:path=/api/7#w1000", "path_/api/*"},
		{"the bare key takes the rest", "path=/", "bare", "shop:path=/#w1000", "path"},
		{"rules nest", "path=/,user=ann", "nested", "shop:path=/:user=ann#w60000", "path.user"},
		{"a shared pattern pools its own level only", "file=a.pdf,user=ann", "pooled", "shop:file~*.pdf:user=ann#b90000", "file_*.pdf.user_ann"},
		{"a budget has no suffix", "region=eu,account=42", "prepaid", "shop:region=eu:account=42", "region_eu.account"},
		{why: "a node without a rule exempts", descriptor: "path=/health"},
		{why: "no backtracking to the bare key", descriptor: "path=/api/7,user=ann"},
		{why: "too shallow", descriptor: "region=eu"},
		{why: "too deep", descriptor: "path=/,user=ann,verb=GET"},
		{why: "unknown key", descriptor: "verb=/api/7"},
	} {
		match, ok := domain.Match(descriptor(c.descriptor))
		if ok != (c.rule != "") || ok && (match.Rule.Name != c.rule || string(match.Key) != c.key || match.Detail != c.detail) {
			t.Errorf("%s: got rule %+v, key %q, detail %q", c.why, match.Rule, match.Key, match.Detail)
		}
	}
}

func TestPatternsAgreeWithRegexp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.StringMatching(`[ab*]{0,4}\*[ab*]{0,4}`).Draw(t, "pattern")
		oracle := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$")
		for _, value := range rapid.SliceOfN(rapid.StringMatching(`[ab]{0,7}`), 20, 20).Draw(t, "values") {
			if got := fits(&node{Entry: Entry{Value: pattern}}, value); got != oracle.MatchString(value) {
				t.Fatalf("fits(%q, %q) = %v", pattern, value, got)
			}
		}
	})
}

// Every descriptor of one or two entries, over texts that imitate the key's
// own syntax, must get a key of its own.
func TestKeysAreUnambiguous(t *testing.T) {
	long := strings.Repeat("x", 600)
	texts := []string{"", "a", "a:a", "a=a", "a:a=a", "a%3Aa", "a#w1000", "a~a", long, long + "y"}
	var descriptors [][]Entry
	for _, key := range texts {
		for _, value := range texts {
			descriptors = append(descriptors, []Entry{{key, value}})
		}
	}
	for _, first := range slices.Clone(descriptors) {
		for _, second := range descriptors[:len(texts)*len(texts)] {
			descriptors = append(descriptors, slices.Concat(first, second))
		}
	}
	owners := map[string][]Entry{}
	for _, rule := range []*Rule{{Period: time.Second}, {Algorithm: Bucket, Period: time.Second}, {Algorithm: Budget}} {
		for _, entries := range descriptors {
			key := string(makeKey("shop", entries, nil, rule))
			if len(key) > maxKeyBytes || !strings.HasPrefix(key, "shop:") {
				t.Fatalf("key %q is too long or has lost its domain", key)
			}
			if other, taken := owners[key]; taken {
				t.Fatalf("%q and %q share key %q", other, entries, key)
			}
			owners[key] = entries
		}
	}
}
