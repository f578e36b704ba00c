package rules

import (
	"strings"
	"testing"
)

const ruleWithValue = "domain: d\ndescriptors:\n- key: a\n  rate_limit: {unit: day, requests_per_unit: 2}\n  value: "

func TestAValueMatchesWhatItsReaderSees(t *testing.T) {
	for written, want := range map[string]string{
		"/login\u00a0":       "/login",
		"\u200b/login":       "/login",
		">\n    /login\n":    "/login",
		"'/login '":          "/login",
		"!!str '/login '":    "/login ",
		"!!str /log\u200cin": "/log\u200cin",
	} {
		children := mustParse(t, ruleWithValue+written).domains["d"].root.children
		for entry := range children {
			if entry.Value != want {
				t.Errorf("%q matches %q, and not %q", written, entry.Value, want)
			}
		}
		if len(children) != 1 {
			t.Errorf("%q makes %d rules", written, len(children))
		}
	}
}

func TestAnInvisibleCharacterInsideAValueIsRefused(t *testing.T) {
	for written, want := range map[string]string{"/log\u00adin": "U+00AD", "free\u00a0plan": "U+00A0", "\u200b": "U+200B", "' '": "U+0020"} {
		_, err := Parse(File{Name: "f", Text: []byte(ruleWithValue + written)})
		if err == nil || !strings.HasPrefix(err.Error(), "f:5: value has the invisible character "+want) {
			t.Errorf("%q got %v", written, err)
		}
	}
}
