package form

import (
	"bytes"
	"fmt"
	"regexp"
)

// slips are what editors and web pages put into a file, and the library's errors do not name.
var slips = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`(?m)^ *\t[ \t]*[^\s#]`), "is indented with a tab; use spaces"},
	{regexp.MustCompile(`(?m)^[^#\n]*\x{A0}`), "has a no-break space; use a plain one"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown fence; remove it"},
}

// Slips returns what to add to an error about a YAML file: the first line with each kind of slip. It quotes nothing of the file.
func Slips(text []byte) (notes string) {
	for _, slip := range slips {
		if at := slip.pattern.FindIndex(text); at != nil {
			notes += fmt.Sprintf(" (line %d %s)", 1+bytes.Count(text[:at[0]], []byte("\n")), slip.advice)
		}
	}
	return notes
}
