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
// The number is that of a known issue ("K12"), a stated limit ("L3") or an assumption ("A4") in the documents.
// It must be a string literal, since this package's test compares the documents with the tests.
func Expect(t testing.TB, number, symptom string, check func() error) {
	t.Helper()
	err := check()
	switch {
	case err == nil:
		t.Errorf("%s did not show. If it is mended, make this an ordinary test, and take it out of the documents", number)
	case !regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Errorf("%s should fail like %q, but: %v", number, symptom, err)
	default:
		t.Logf("expected failure: %s: %v", number, err)
	}
}
