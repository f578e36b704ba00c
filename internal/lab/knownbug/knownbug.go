// Package knownbug marks the tests of bugs that are still open as expected to fail.
//
// Such a test runs like any other. It passes while its bug shows, and fails once the bug
// is gone, so that the known issues cannot outlive what they describe.
package knownbug

import "testing"

// Expect runs check, which must return an error that says how the promise was broken.
// Whatever else goes wrong, such as a cluster that does not start, check reports
// through the test as usual, so that it is not taken for the bug.
//
// The title is the bug's heading in docs/known-issues.md, or the bold beginning of its entry in docs/assumptions.md.
// It must be a string literal, since this package's test compares the two lists.
func Expect(t testing.TB, title string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure: %s %v", title, err)
		return
	}
	t.Errorf("the known issue %q did not show. If it is mended, make this an ordinary test, and take it out of the documents", title)
}
