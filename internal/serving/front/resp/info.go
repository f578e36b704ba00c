package resp

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

type section struct {
	name   string
	fields []Field
}

func field(name string, value any) Field { return Field{name, fmt.Sprint(value)} }

func answerInfo(r *request, args [][]byte) error {
	var sections []section
	r.unlocked(func() { sections = r.server.sections() })
	asked := func(name string) bool {
		upper := strings.ToUpper(name)
		return slices.ContainsFunc(args, func(arg []byte) bool { return syntax.Is(arg, upper) })
	}
	all := len(args) == 0 || asked("all") || asked("default") || asked("everything")
	var text strings.Builder
	for _, s := range sections {
		if !all && !asked(s.name) {
			continue
		}
		if text.Len() > 0 {
			text.WriteString("\r\n")
		}
		fmt.Fprintf(&text, "# %s\r\n", s.name)
		for _, f := range s.fields {
			fmt.Fprintf(&text, "%s:%s\r\n", f.Name, f.Value)
		}
	}
	r.reply.prose(text.String())
	return nil
}

func (s *Server) sections() []section {
	clusterEnabled := 0
	if s.config.Announcement.hasAddress() {
		clusterEnabled = 1
	}
	stats := s.Stats()
	var own []Field
	if s.config.Info != nil {
		own = s.config.Info()
	}
	sections := []section{
		{"Server", []Field{
			field("redis_version", redisVersion),
			field("redis_mode", "standalone"),
			field("tallyhouse_version", s.config.Version),
			field("process_id", os.Getpid()),
			field("uptime_in_seconds", int(time.Since(s.started).Seconds())),
		}},
		{"Clients", []Field{
			field("connected_clients", stats.Connections),
			field("maxclients", s.limits.MaxConnections),
			field("client_buffer_bytes", stats.BufferBytes),
		}},
		// While loading is 1, ioredis queues commands without limit and reports
		// nothing. A replica that is catching up says so in role, and with LOADING.
		{"Persistence", []Field{field("loading", 0)}},
		{"Stats", []Field{
			field("total_connections_received", stats.Accepted),
			field("total_commands_processed", stats.Commands),
			field("rejected_connections", stats.Rejected),
			field("commands_held", stats.Held),
			field("acl_access_denied_auth", stats.AuthFailures),
		}},
		{"Cluster", []Field{field("cluster_enabled", clusterEnabled)}},
		{"Tallyhouse", own},
	}
	if s.config.Announcement.hasAddress() {
		// It comes last, since ioredis in Sentinel mode hangs up unless the last role that it reads is master.
		sections = append(sections, section{"Replication", []Field{field("role", "master"), field("connected_slaves", 0)}})
	}
	return sections
}

// answerConfig answers with the Redis settings that would come closest to ours.
func answerConfig(r *request, args [][]byte) error {
	if !syntax.Is(args[0], "GET") || len(args) < 2 {
		return errSubcommand("CONFIG", args[0], "only GET pattern")
	}
	if len(bytes.Join(args[1:], []byte(" "))) > command.MaxKeyBytes {
		return fmt.Errorf("ERR the patterns are at most %d bytes long", command.MaxKeyBytes)
	}
	settings := []Field{
		field("save", ""),
		field("appendonly", "yes"),
		field("appendfsync", "always"),
		field("databases", command.Databases),
		field("maxmemory-policy", "noeviction"),
		field("maxclients", r.server.limits.MaxConnections),
		field("timeout", int(r.server.limits.IdleTimeout.Seconds())),
		field("proto-max-bulk-len", r.server.limits.MaxFrameBytes),
	}
	settings = slices.DeleteFunc(settings, func(f Field) bool {
		return !slices.ContainsFunc(args[1:], func(pattern []byte) bool {
			return glob.Match([]byte(strings.ToLower(string(pattern))), []byte(f.Name))
		})
	})
	r.reply.pairs(len(settings))
	for _, f := range settings {
		r.reply.pair(f.Name, f.Value)
	}
	return nil
}
