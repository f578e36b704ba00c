package web

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestAReplyIsSentHoweverLongItsCommandWaited(t *testing.T) {
	const writeTimeout = 10 * time.Millisecond
	slowClock := func() time.Time {
		time.Sleep(5 * writeTimeout)
		return time.Now()
	}
	server := httptest.NewUnstartedServer(New(Config{Backend: submittest.New(submittest.Options{Now: slowClock})}))
	server.Config.WriteTimeout = writeTimeout
	server.Start()
	defer server.Close()
	response, err := http.Get(server.URL + "/v1/get?key=k")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
