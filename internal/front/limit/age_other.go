//go:build !linux

package limit

import (
	"net/http"
	"time"
)

// Age would be how long ago the kernel got the end of a request, which only Linux tells.
func Age(*http.Request) time.Duration { return 0 }
