package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAPathWithATildeIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s.yaml")
	os.WriteFile(path, []byte("\ndata: ~/x\n"), 0o600)
	for variable, want := range map[string]string{"TALLYHOUSE_CONFIG=" + path: "s.yaml:2: data begins with ~", "TALLYHOUSE_DATA=~/x": "--data begins with ~"} {
		cmd := new(cobra.Command)
		cmd.Flags().String("data", "", "")
		cmd.Flags().String(FileFlag, "", "")
		if err := Fill(cmd, []string{variable}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", variable, err)
		}
	}
}
