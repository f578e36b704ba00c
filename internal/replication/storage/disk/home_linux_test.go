package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheFirstCardsOwnAddressNamesAMachine(t *testing.T) {
	root := t.TempDir()
	interfaces := filepath.Join(root, "net")
	for _, c := range []struct{ name, slot, kind, want string }{
		{"veth0", "", "0", ""},
		{"random", "slot1", "1", ""},
		{"eth1", "slot3", "0", "eth1"},
		{"eth0", "slot4", "0", "eth1"},
		{"eth2", "slot2", "0", "eth2"},
	} {
		dir := filepath.Join(interfaces, c.name)
		err := errors.Join(os.MkdirAll(dir, 0o700),
			os.WriteFile(filepath.Join(dir, "address"), []byte(c.name), 0o600),
			os.WriteFile(filepath.Join(dir, "addr_assign_type"), []byte(c.kind+"\n"), 0o600))
		if slot := filepath.Join(root, c.slot); c.slot != "" {
			err = errors.Join(err, os.Mkdir(slot, 0o700), os.Symlink(slot, filepath.Join(dir, "device")))
		}
		if got := firstCard(interfaces); err != nil || got != c.want {
			t.Errorf("with %s added, the address is %q, want %q (%v)", c.name, got, c.want, err)
		}
	}
}
