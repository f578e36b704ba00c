package server

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
)

// keepReports gives Envoy's front end a place for the reports that wait. It fails only for a folder that the operator has named.
func (n *node) keepReports(server *envoy.Server, folder, address string) error {
	name := "reports " + address
	var inMemory []leftover.Place // where version 0.4 left them
	if path, err := marker.PathInMemory(name); err == nil {
		inMemory = []leftover.Place{{Path: path}}
	}
	onDisk, err := placeOnDisk(folder, name)
	if err == nil {
		err = server.Inherit(append([]leftover.Place{onDisk}, inMemory...)...)
	}
	switch {
	case err == nil:
	case folder != "":
		return fmt.Errorf("--reports-dir: %w", err)
	case inMemory != nil && server.Inherit(inMemory...) == nil:
		n.Log.Error("there is no folder for the reports of usage that wait, so a reboot loses them; set --reports-dir", "error", err)
	default:
		n.Log.Error("there is no place for the reports of usage that wait, so a kill loses them; set --reports-dir", "error", err)
	}
	return nil
}

func placeOnDisk(folder, name string) (place leftover.Place, err error) {
	if folder == "" {
		if folder, err = defaultReportsDir(); err != nil {
			return place, err
		}
	}
	sum := sha256.Sum256([]byte(name))
	place.Path = filepath.Join(folder, fmt.Sprintf("%x", sum[:8]))
	place.Boot, err = marker.Boot()
	return place, err
}

func defaultReportsDir() (string, error) {
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "tallyhouse"), err
}
