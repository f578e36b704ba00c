package replies

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// spareLogs go round: a busy session's new pages take those that the last barrier has freed. They have a few sizes, in steps of PageLogBytes.
type spareLogs struct {
	bySize           [4][][]byte
	bytes, mostBytes int64
	// recent is the size that was last taken, in steps beyond the first.
	recent int
}

func (l *spareLogs) take(size int) []byte {
	list, bytes := l.bySize[size], (size+1)*price.PageLogBytes
	if len(list) == 0 {
		return make([]byte, 0, bytes)
	}
	last := len(list) - 1
	log := list[last]
	list[last], l.bySize[size], l.bytes = nil, list[:last], l.bytes-int64(bytes)
	return log
}

// keep drops a log of any other size. When there are too many, those of another size give way, since replies may have changed.
func (l *spareLogs) keep(log []byte) {
	size := cap(log)/price.PageLogBytes - 1
	if cap(log)%price.PageLogBytes != 0 || size < 0 || size >= len(l.bySize) {
		return
	}
	for other := range l.bySize {
		for l.bytes+int64(cap(log)) > l.mostBytes && other != size && len(l.bySize[other]) > 0 {
			l.take(other)
		}
	}
	if l.bytes+int64(cap(log)) <= l.mostBytes {
		l.bySize[size], l.bytes = append(l.bySize[size], log[:0]), l.bytes+int64(cap(log))
	}
}

// grown returns a log with the same contents, and room for so many more bytes. It is no larger than their price allows.
// The log of a page that may be late is not used again, since a PageCursor may still lead to it.
func (l *spareLogs) grown(log []byte, more int, mayBeLate bool) []byte {
	size, goesRound := (len(log)+more-1)/price.PageLogBytes, cap(log) > 0 && cap(log)%price.PageLogBytes == 0 && !mayBeLate
	if !goesRound || size >= len(l.bySize) || (size+1)*price.PageLogBytes > cap(log)+price.WithSlack(more) {
		return append(make([]byte, 0, len(log)+price.WithSlack(more)), log...)
	}
	larger := append(l.take(size), log...)
	l.recent = size
	l.keep(log)
	return larger
}

// ExpectLogs asks for those that so many commands are likely to begin.
func (all *Sessions) ExpectLogs(b *prefetch.Burst, commands int) {
	const thirdBytes = price.PageLogBytes / 3
	list := all.spare.bySize[all.spare.recent]
	for _, log := range list[max(len(list)-1-commands/price.PageNumbers, 0):] {
		for at := 0; at < cap(log)-2*thirdBytes; at += thirdBytes {
			b.AddBytes(log[at : at+thirdBytes])
		}
	}
}
