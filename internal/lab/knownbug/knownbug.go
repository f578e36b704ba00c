// Package knownbug marks the tests of bugs that are still open as expected to fail.
//
// Such a test runs like any other. It passes while its bug shows, and fails once the bug
// is gone, so that the known issues cannot outlive what they describe.
package knownbug

import (
	"regexp"
	"testing"
)

// Expect runs check, which must return an error that says how the promise was broken.
// That error must match the regular expression symptom, which names the failure and bounds
// its size. Any other error fails the test: it is another bug, or this one has got worse.
//
// The title is the bug's heading in docs/known-issues.md, or the bold beginning of its entry in docs/assumptions.md.
// It must be a string literal, since this package's test compares the two lists.
func Expect(t testing.TB, title, symptom string, check func() error) {
	t.Helper()
	err := check()
	switch {
	case err == nil:
		t.Errorf("the known issue %q did not show. If it is mended, make this an ordinary test, and take it out of the documents", title)
	case !regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Errorf("the known issue %q should fail like %q, but: %v", title, symptom, err)
	default:
		t.Logf("expected failure: %s %v", title, err)
	}
}
