package web

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Any web page can make its visitor's browser send a request to loopback, where
// no credential is needed, or to a process whose password the browser remembers.
//
// The JSON API leaves that to http.CrossOriginProtection. The gate cannot: it
// charges for a GET, and a proxy passes on the headers of browsers that are
// rightly visiting from other sites.

// fromBrowser reports whether a browser may have sent the request. It does not ask on whose
// behalf: a page's prefetch, or its redirect, is marked just like an address that the user typed.
func fromBrowser(header http.Header) bool {
	// Over plain HTTP, browsers send Sec-Fetch-Site only to localhost. A page cannot
	// change the User-Agent of a request to another site.
	return header.Get("Sec-Fetch-Site") != "" || header.Get("Origin") != "" || strings.HasPrefix(header.Get("User-Agent"), "Mozilla/")
}

// fromProxy looks for a header that a browser sends to another site only if
// that site has agreed to it in a CORS preflight, which we never do.
func fromProxy(header http.Header) bool {
	present := func(name string) bool { return header.Get(name) != "" }
	scheme, _, _ := strings.Cut(header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") ||
		slices.ContainsFunc([]string{"Tallyhouse-Authorization", "X-Forwarded-For", "X-Forwarded-Method", "X-Real-Ip", "Forwarded"}, present)
}

// LocalHostsOnly guards a port that relies on loopback alone. A page could
// otherwise point its own name at 127.0.0.1 (DNS rebinding), and the browser
// would let it send and read whatever it liked.
func LocalHostsOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isLocalHost(r.Host) {
			fail(w, &ask.Error{Code: command.CodeNoPerm, Text: "without users, Host must be localhost, a loopback address or a name without dots"})
			return
		}
		next.ServeHTTP(w, r)
	})
}

// isLocalHost accepts a name without dots, such as nginx sends for an upstream,
// because nobody can register one.
func isLocalHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return ip.IsLoopback()
	}
	return !strings.Contains(host, ".") || strings.HasSuffix(strings.ToLower(host), ".localhost")
}
