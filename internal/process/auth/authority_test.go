package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAnAuthoritysKeyIsNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	if _, err := OpenAuthority(dir); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(filepath.Join(dir, "ca.key"))
	os.Remove(filepath.Join(dir, "ca.crt"))
	_, err := OpenAuthority(dir)
	if after, _ := os.ReadFile(filepath.Join(dir, "ca.key")); err == nil || len(before) == 0 || !bytes.Equal(before, after) {
		t.Errorf("without ca.crt the error is %v, and that the key was kept is %v", err, bytes.Equal(before, after))
	}
}
