//go:build !linux

package thread

// loan does nothing here, since only Linux lets a thread be moved to a core.
type loan struct{}

func (*loan) review(int64) {}
func (*loan) end()         {}
