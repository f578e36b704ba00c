package main

import (
	"runtime/debug"
	"strings"
)

// version is set by the Makefile.
var version string

// ownVersion is the Makefile's, or else the one that go install and go build record.
func ownVersion() string {
	if version != "" {
		return strings.TrimPrefix(version, "v")
	}
	if build, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(build.Main.Version, "v") {
		return build.Main.Version[1:]
	}
	return "devel"
}
