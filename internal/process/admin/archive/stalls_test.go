package archive

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func TestADownloadEndsWhenItStallsButNotWhileItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, storage := net.Pipe()
		go func() {
			http.ReadRequest(bufio.NewReader(storage))
			io.WriteString(storage, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n")
			for range 5 {
				time.Sleep(timeouts.StorageSilent / 2)
				io.WriteString(storage, "x")
			}
		}()
		dial := func(context.Context, string, string) (net.Conn, error) { return ours, nil }
		client := http.Client{Transport: endingStalls(&http.Transport{DialContext: dial})}
		response, err := client.Get("http://storage/file")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if got, err := io.ReadAll(response.Body); string(got) != "xxxxx" || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it read %q, and ended with %v", got, err)
		}
	})
}
