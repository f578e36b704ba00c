package thread

import "runtime"

// Default is how many threads should run at once: one for each core up to eight, but at
// least so many. It never passes a lower limit than the cores, such as a container's
// quota, for which the kernel would stop the whole process and not just its background work.
func Default(least int) int {
	// The loop and a few workers are always busy. The rest work only when those are not enough.
	const most = 8
	allowed := runtime.GOMAXPROCS(0)
	if allowed >= runtime.NumCPU() {
		allowed = max(allowed, least)
	}
	return min(allowed, most)
}
