package rules

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestFolder(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("a.yaml", "domain: first")
	write(".a.yaml", "an editor's scratch file")
	write("README.md", "not rules")
	folder, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	poll := func(wantChange bool, wantError, wantDomain string) {
		t.Helper()
		changed, err := folder.Poll(time.Now())
		if changed != wantChange || (err == nil) != (wantError == "") || err != nil && !strings.Contains(err.Error(), wantError) {
			t.Fatalf("Poll() = %v, %v", changed, err)
		}
		if folder.Rules().Domain(wantDomain) == nil {
			t.Fatalf("domain %q is not loaded", wantDomain)
		}
	}
	poll(false, "", "first")

	// A file caught half written is never loaded.
	write("a.yaml", "domain: sec")
	poll(false, "", "first")
	write("a.yaml", "domain: second")
	poll(false, "", "first")
	poll(true, "", "second")

	// One bad file holds back the good ones, and is reported once.
	write("a.yaml", "domain: third")
	write("b.yml", "domain: other\noops: 1")
	poll(false, "", "second")
	poll(true, "b.yml:2: oops", "second")
	poll(false, "", "second")

	write("b.yml", "domain: other")
	poll(false, "", "second")
	poll(true, "", "third")

	os.Remove(filepath.Join(dir, "a.yaml"))
	os.Remove(filepath.Join(dir, "b.yml"))
	poll(false, "", "third")
	poll(true, "holds no .yaml", "third")
}
