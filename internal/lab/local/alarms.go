package local

import (
	"errors"
	"fmt"
	"os"
	"regexp"
)

// alarms are what no process may log. A replica whose state or memory has gone wrong mends itself, so only its log may show it.
const alarms = `(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*(?i:differs? from)|.*memory has changed by itself|.*has written something else|.*that no replica can load)`

// Alarm quotes the log from the first line that tells of a crash, a race or a state that may be wrong. It is nil if there is none.
func (p *Process) Alarm() error {
	log, _ := os.ReadFile(p.LogPath) // a process that has never started has none
	at := regexp.MustCompile(alarms).FindIndex(log)
	if at == nil {
		return nil
	}
	return fmt.Errorf("%s has raised an alarm in %s:\n%.6000s", p.Name, p.LogPath, log[at[0]:])
}

// Alarms joins those of all processes.
func (c *Cluster) Alarms() (err error) {
	for _, p := range c.Processes() {
		err = errors.Join(err, p.Alarm())
	}
	return err
}
