package source

import (
	"regexp"
	"strings"

	"bulkhead/internal/base/fault"
)

const maxPatternLength = 4096

// glob matches slash-separated names. Only *, ? and ** are special, and ** also
// crosses folders when it is part of a name, as in night/**.csv.
type glob struct {
	// prefix is the text before the first wildcard.
	prefix string
	// deep is set if what follows prefix can hold a slash.
	deep bool
	*regexp.Regexp
}

var wildcards = strings.NewReplacer(`/\*\*/`, `/(?:.*/)?`, `\*\*`, `.*`, `\*`, `[^/]*`, `\?`, `[^/]`)

func compileGlob(pattern string) (glob, error) {
	// The slash in front lets a leading **/ match no folder, as an inner one does.
	expression := wildcards.Replace(regexp.QuoteMeta("/" + pattern))[1:]
	compiled, err := regexp.Compile(`(?s)^` + expression + `$`)
	if err != nil {
		return glob{}, fault.New(fault.BadInput, "the source %q is not a valid pattern", pattern)
	}
	g := glob{prefix: pattern, Regexp: compiled}
	if at := strings.IndexAny(pattern, "*?"); at >= 0 {
		g.prefix = pattern[:at]
		g.deep = strings.Contains(pattern[at:], "/") || strings.Contains(pattern, "**")
	}
	return g, nil
}
