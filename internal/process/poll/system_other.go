//go:build !linux

package poll

func newSystem(*Loop) system { return newPortable() }

// countUnread is FIONREAD on macOS and the BSDs.
const countUnread = 0x4004667f
