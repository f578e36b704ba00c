package driver

import (
	"errors"
	"net/netip"
	"testing"
)

func TestThePeerPortIsJudgedByTheAddressThatIsBound(t *testing.T) {
	exposed := errors.New("exposed")
	s, err := Start(Config{
		Peers: []string{"a-name:0"}, Dir: t.TempDir(), MaxDiskBytes: 1 << 30, MaxMemoryBytes: 1 << 30, System: OS,
		CheckPeerPort: func(bound string) error {
			if netip.MustParseAddrPort(bound).Addr().IsUnspecified() {
				return exposed
			}
			return nil
		},
	})
	if !errors.Is(err, exposed) {
		t.Errorf("a replica that listens on every interface starts with %v, %v", s, err)
	}
}
