package talk

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
)

// Statuses for requests that got none.
const (
	StatusUnsent = -1
	StatusLost   = -2
)

// Fetch makes one HTTP request, on a connection of its own: net/http's client would resend by itself.
func (e Endpoint) Fetch(method, path string, header http.Header, body string) (status int, answer string) {
	request, err := http.NewRequest(method, "http://"+e.Address+path, strings.NewReader(body))
	if err != nil {
		return StatusUnsent, err.Error()
	}
	maps.Copy(request.Header, header)
	if e.User != "" {
		request.Header.Set("Authorization", "Bearer "+e.User+":"+e.Secret)
	}
	e.User = ""
	c := e.Dial()
	defer c.Close()
	if c.broken {
		return StatusUnsent, ""
	}
	c.socket.SetDeadline(time.Now().Add(e.Patience))
	if err := request.Write(c.socket); err != nil {
		return StatusLost, err.Error()
	}
	response, err := http.ReadResponse(bufio.NewReader(c.socket), request)
	if err != nil {
		return StatusLost, err.Error()
	}
	all, err := io.ReadAll(response.Body)
	if err != nil || !c.heard() {
		return StatusLost, fmt.Sprint(err)
	}
	return response.StatusCode, string(all)
}

var errorOfStatus = map[int]string{
	StatusUnsent: history.Unsent, StatusLost: history.Lost,
	400: "-ERR", 401: "-NOAUTH", 403: "-NOPERM", 408: history.Lost, 409: "-WRONGTYPE", 503: "-TRYAGAIN", 504: "-UNKNOWN", 507: "-OOM",
}

// Post sends TH.ADD, TH.DEBIT or TH.SETTLE to the JSON API, and replies as RESP would.
// A TH.ONCE around it becomes an Idempotency-Key.
func (e Endpoint) Post(command ...string) string {
	header := http.Header{}
	if command[0] == "TH.ONCE" {
		header.Set("Idempotency-Key", command[1])
		header.Set("Idempotency-TTL-Ms", command[2])
		command = command[3:]
	}
	name := strings.ToLower(strings.TrimPrefix(command[0], "TH."))
	body := fmt.Sprintf(`{"key": %q, "n": %s}`, command[1], command[2])
	if name == "settle" {
		body = fmt.Sprintf(`{"key": %q, "hold": %q, "actual": %s}`, command[1], command[2], command[3])
	}
	status, answer := e.Fetch("POST", "/v1/"+name, header, body)
	if reply, failed := errorOfStatus[status]; failed {
		return reply
	}
	var decision struct {
		Granted, Found bool
		Balance        int
	}
	if status != http.StatusOK || json.Unmarshal([]byte(answer), &decision) != nil {
		return fmt.Sprint("-HTTP", status)
	}
	if name == "add" {
		return "OK"
	}
	return history.Array(history.Bit(decision.Granted || decision.Found), strconv.Itoa(decision.Balance))
}
