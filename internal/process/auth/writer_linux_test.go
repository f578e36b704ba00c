package auth

import (
	"os"
	"testing"
)

func TestTheStartOfANewFileIsNoSecretWhileItsWriterLives(t *testing.T) {
	running, secretFile := loadAnn(t)
	os.Remove(secretFile)
	writer := must(os.Create(secretFile))
	defer writer.Close()
	if logsIn(running, secret) {
		t.Error("the removed secret logs in")
	}
	writer.WriteString(startOfOther)
	started := must(LoadUsers(running.path))
	for name, users := range map[string]*Users{"running": running, "started": started} {
		if logsIn(users, startOfOther) {
			t.Errorf("the start of the secret logs in at the process that is %s", name)
		}
	}
	writer.WriteString(otherSecret[minSecretBytes:])
	writer.Close()
	for name, users := range map[string]*Users{"running": running, "started": started} {
		if !logsIn(users, otherSecret) {
			t.Errorf("the whole secret does not log in at the process that is %s", name)
		}
	}
}
