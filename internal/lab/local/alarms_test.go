package local_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func alarmOf(t *testing.T, log string) error {
	p := &local.Process{Name: "replica-0", LogPath: filepath.Join(t.TempDir(), "log")}
	if err := os.WriteFile(p.LogPath, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	return (&local.Cluster{Replicas: []*local.Process{p}}).Alarms()
}

// The alarms are matched against logs, so a message that is worded anew would silence one.
func TestAlarmsKnowTheStoresWords(t *testing.T) {
	messages := []string{table.Damage("a key").Error(), checkpoint.ErrMemoryDiffers.Error()}
	source, err := os.ReadFile("../../replication/replica/localcopy/digest.go")
	logged := regexp.MustCompile(`Log\.(?:Error|Warn)\("(.*?)"`).FindAllSubmatch(source, -1)
	if len(logged) == 0 {
		t.Fatalf("the messages about states that differ have moved: %v", err)
	}
	for _, call := range logged {
		messages = append(messages, string(call[1]))
	}
	for _, message := range messages {
		line := "time=12:00 level=ERROR msg=" + message + " peer=3"
		if err := alarmOf(t, "msg=starting\n"+line+"\n"); err == nil || !strings.Contains(err.Error(), line) {
			t.Errorf("the alarm for %q is %v", message, err)
		}
	}
}

func TestAnOrdinaryLogRaisesNoAlarm(t *testing.T) {
	if err := alarmOf(t, "msg=starting\nlevel=ERROR msg=\"the folder is damaged\"\n"); err != nil {
		t.Error(err)
	}
}
