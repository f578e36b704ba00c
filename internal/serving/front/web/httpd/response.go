package httpd

import (
	"bytes"
	"cmp"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// pieceBytes of a long response are written at a time, each once the socket has taken the last.
const pieceBytes = 16 << 10

// scratches are for one write each.
var scratches = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// response is an http.ResponseWriter, which an http.ResponseController can flush and give deadlines.
// A short one goes in one write, with its length. A longer one goes in chunks, unless its handler gives the length.
type response struct {
	conn     *conn
	request  *http.Request
	body     body
	deadline time.Time
	// stirred is nil on the loop. Elsewhere it says that output may have moved, and is closed with the connection.
	stirred <-chan struct{}

	header http.Header
	status int
	held   []byte
	// owed is what is left of the length that the head has given, or negative if it gave none.
	owed                int64
	hasBegun, isChunked bool
	// isLast means that the connection ends with this response.
	isLast bool
	short  [128]byte // room for held
}

// begin needs a response that has only an empty header.
func (w *response) begin(c *conn, r *http.Request, deadline time.Time) {
	w.conn, w.request, w.body, w.deadline, w.owed = c, r, newBody(r, c.socket), deadline, -1
	w.held, r.Body = w.short[:0], &w.body
}

func (w *response) Header() http.Header    { return w.header }
func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// SetReadDeadline leaves the server's own. Without the method, an http.ResponseController would format an error each time.
func (w *response) SetReadDeadline(time.Time) error { return http.ErrNotSupported }

func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *response) Write(p []byte) (n int, err error) {
	if w.WriteHeader(http.StatusOK); len(w.held)+len(p) <= bufferBytes {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	for ; n < len(p); n += pieceBytes {
		if err := w.send(p[n:min(n+pieceBytes, len(p))], false); err != nil {
			return n, err
		}
	}
	return len(p), nil
}

func (w *response) FlushError() error { return w.send(nil, false) }

func (w *response) finish() error {
	err := w.send(nil, true)
	w.isLast = w.isLast || w.owed > 0 && w.hasContent()
	return err
}

// send writes what is held and then more, and waits until the socket has taken it.
func (w *response) send(more []byte, isEnd bool) error {
	w.WriteHeader(http.StatusOK)
	w.isLast = w.isLast || !w.body.skip()
	out := scratches.Get().(*bytes.Buffer)
	if out.Reset(); !w.hasBegun {
		w.writeHead(out, more, isEnd)
	}
	err := w.writeContent(out, more, isEnd)
	if w.held = w.held[:0]; err == nil && out.Len() > 0 {
		_, err = w.conn.socket.Write(out.Bytes())
	}
	scratches.Put(out)
	for err == nil && w.conn.socket.Unsent() > 0 {
		err = w.wait()
	}
	if err != nil {
		w.conn.socket.Close()
	}
	return err
}

// spelledDate is that of the latest response.
var spelledDate atomic.Pointer[date]

type date struct {
	second int64
	text   string
}

func spellDate(now time.Time) string {
	d := spelledDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		spelledDate.Store(d)
	}
	return d.text
}

func (w *response) allowsContent() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *response) hasContent() bool { return w.allowsContent() && w.request.Method != http.MethodHead }

func (w *response) writeHead(out *bytes.Buffer, more []byte, isEnd bool) {
	w.hasBegun = true
	head := append(strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10), ' ')
	head = append(append(head, http.StatusText(w.status)...), "\r\nDate: "...)
	head = append(head, spellDate(time.Now())...)

	isOld := !w.request.ProtoAtLeast(1, 1)
	switch length := w.header["Content-Length"]; {
	case len(length) > 0:
		w.owed, _ = strconv.ParseInt(length[0], 10, 64)
	case !w.allowsContent():
	case isEnd:
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(len(w.held)), 10)
	case isOld:
		w.isLast = true // nothing else can mark the end
	default:
		w.isChunked, head = true, append(head, "\r\nTransfer-Encoding: chunked"...)
	}
	out.Write(append(head, "\r\n"...))

	if w.isLast = w.isLast || w.request.Close || w.header.Get("Connection") == "close" || w.conn.server.entrance.IsClosed(); w.isLast {
		w.header.Set("Connection", "close")
	} else if isOld {
		w.header.Set("Connection", "keep-alive")
	}
	if _, typed := w.header["Content-Type"]; !typed && len(w.held)+len(more) > 0 {
		w.header.Set("Content-Type", http.DetectContentType(append(bytes.Clone(w.held), more...)))
	}
	w.header.Write(out)
	out.WriteString("\r\n")
}

func (w *response) writeContent(out *bytes.Buffer, more []byte, isEnd bool) error {
	size := int64(len(w.held) + len(more))
	switch {
	case !w.deadline.IsZero() && time.Now().After(w.deadline):
		return os.ErrDeadlineExceeded
	case !w.hasContent():
		return nil
	case w.owed >= 0 && size > w.owed:
		return http.ErrContentLength
	}
	if w.owed -= size; w.isChunked && size > 0 {
		out.Write(append(strconv.AppendInt(out.AvailableBuffer(), size, 16), "\r\n"...))
	}
	out.Write(w.held)
	out.Write(more)
	if w.isChunked && size > 0 {
		out.WriteString("\r\n")
	}
	if w.isChunked && isEnd {
		out.WriteString("0\r\n\r\n")
	}
	return nil
}

// wait returns when output may have moved.
func (w *response) wait() error {
	inTime := true
	if w.stirred == nil {
		inTime = w.conn.socket.Wait(w.deadline)
	} else if w.deadline.IsZero() {
		<-w.stirred
	} else {
		select {
		case <-w.stirred:
		case <-time.After(time.Until(w.deadline)):
			inTime = false
		}
	}
	if w.conn.socket.Closed() {
		return net.ErrClosed
	} else if !inTime {
		return os.ErrDeadlineExceeded
	}
	return nil
}
