// Package tracelogtest lets a test read the lines of a trace log as they are written.
package tracelogtest

import (
	"context"
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
)

// Logger gives read each line at tracelog.Level, with the values of its attributes.
// Lines at other levels go to others.
func Logger(read func(message string, values []any), others slog.Handler) *slog.Logger {
	return slog.New(handler{others, read})
}

// Counter returns a Log that counts how often each message is written.
func Counter(counts map[string]int) tracelog.Log {
	return tracelog.New(Logger(func(message string, _ []any) { counts[message]++ }, slog.DiscardHandler))
}

type handler struct {
	slog.Handler
	read func(message string, values []any)
}

func (h handler) Enabled(ctx context.Context, level slog.Level) bool {
	return level == tracelog.Level || h.Handler.Enabled(ctx, level)
}

func (h handler) Handle(ctx context.Context, line slog.Record) error {
	if line.Level != tracelog.Level {
		return h.Handler.Handle(ctx, line)
	}
	values := make([]any, 0, line.NumAttrs())
	for attr := range line.Attrs {
		values = append(values, attr.Value.Any())
	}
	h.read(line.Message, values)
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.read}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.read}
}
