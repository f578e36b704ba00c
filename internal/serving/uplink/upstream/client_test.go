package upstream

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

func TestAClientTakesOnlyAVersionThatItSpeaks(t *testing.T) {
	for version, complaint := range map[uint64]string{frame.OldestVersion - 1: "upgrade the server", frame.Version: "<nil>", frame.Version + 1: "at most"} {
		hello := strings.NewReader(string(frame.Append(nil, frame.Hello, []byte("more to come"), version, 1, 1, 1, 1)))
		if _, err := readHello(frame.NewReader(hello)); !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("version %d gave %v", version, err)
		}
	}
}

func TestRefusedHandshakeCarriesTheServersWords(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		bufio.NewReader(far).ReadByte()
		io.WriteString(far, "-WRONGPASS no\r\n")
	}()
	_, _, err := Open(t.Context(), near, "ann", "guess", frame.Program{})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Text != "WRONGPASS no" {
		t.Errorf("got %v", err)
	}
}
