package accountcheck

// Error is a reply that is an error. It holds only the first word, such as ERR.
type Error string

// Err is the reply to a command that is wrong, and has changed nothing.
const Err Error = "ERR"

// Lost stands for the reply to a command that may or may not have run.
const Lost Error = "UNKNOWN"

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func plainMap[V any](m map[string]V) map[string]any {
	plain := map[string]any{}
	for name, v := range m {
		plain[name] = v
	}
	return plain
}

func plainList[V any](list []V, plain func(V) any) []any {
	values := []any{}
	for _, v := range list {
		values = append(values, plain(v))
	}
	return values
}

func itself[V any](v V) any { return v }
