package format

import (
	"runtime/debug"
	"sync"
)

// The Makefile reads this line.
const release = "0.2.0"

// Build names this binary for people: its release, and its commit if the build recorded that.
// Nothing is decided by it.
var Build = sync.OnceValue(func() string {
	name := release
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				name += "+" + s.Value[:min(len(s.Value), 7)]
			case s.Key == "vcs.modified" && s.Value == "true":
				name += ".modified"
			}
		}
	}
	return name
})
