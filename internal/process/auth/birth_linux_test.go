package auth

import (
	"os"
	"testing"
	"time"
)

// That is how install(1) writes. On ext4 the new file usually gets the inode of the old one.
func TestAFileThatIsRemovedAndMadeAgainNeedsNoLineBreak(t *testing.T) {
	users, secretFile := loadAnn(t)
	for old, next, round := secret, otherSecret, 0; round < 10; old, next, round = next, old, round+1 {
		time.Sleep(20 * time.Millisecond) // a file's times go by a coarse clock
		os.Remove(secretFile)
		os.WriteFile(secretFile, []byte(next), 0o600)
		if !logsIn(users, next) || logsIn(users, old) {
			t.Fatalf("the new file is not in force: %s", users.Warning())
		}
	}
}
