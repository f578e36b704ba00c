package ask

import (
	"fmt"
	"time"
	_ "time/tzdata" // for a machine or an image that has no zone database

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Zone looks a name such as Europe/Stockholm up. It may read a file.
func Zone(name string) (command.Zone, error) {
	place, err := time.LoadLocation(name)
	if err != nil || name == "" || place == time.Local {
		return command.Zone{}, fmt.Errorf("the zone %.64q is unknown; give a name such as Europe/Stockholm", name)
	}
	return command.ZoneOf(place), nil
}
