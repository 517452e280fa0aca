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
	deep   bool
	isData func(name string) bool
	*regexp.Regexp
	// names, if set, takes the expression's place: just these match.
	names map[string]bool
}

// hidden goes before each part of a path that wildcards pass over. They never match it,
// and a part of the pattern that spells its first character does.
const hidden = "\x00"

var (
	wildcards = strings.NewReplacer(`/\*\*/`, `/(?:[^\x00]*/)?`, `\*\*`, `[^\x00]*`, `\*`, `[^/\x00]*`, `\?`, `[^/\x00]`)
	spelt     = strings.NewReplacer(`/_`, `/\x00?_`, `/\.`, `/\x00?\.`)
)

// compileGlob takes Config.IsData.
func compileGlob(pattern string, isData func(name string) bool) (glob, error) {
	// The slash in front lets a leading **/ match no folder, as an inner one does.
	expression := wildcards.Replace(spelt.Replace(regexp.QuoteMeta("/" + pattern)))[1:]
	compiled, err := regexp.Compile(`^` + expression + `$`)
	if err != nil {
		return glob{}, fault.New(fault.BadInput, "the source %q is not a valid pattern", pattern)
	}
	g := glob{prefix: pattern, isData: isData, Regexp: compiled}
	if at := strings.IndexAny(pattern, "*?"); at >= 0 {
		g.prefix = pattern[:at]
		g.deep = strings.Contains(pattern[at:], "/") || strings.Contains(pattern, "**")
	}
	return g, nil
}

type verdict int

const (
	unmatched verdict = iota
	matched
	// passedOver would match, but is what a writer leaves beside its data.
	passedOver
)

// match judges a file's path.
func (g glob) match(path string) verdict {
	if g.names[path] {
		return matched
	} else if g.names != nil || !g.MatchString(path) {
		return unmatched
	}
	if strings.HasSuffix(path, folderMarker) && path != g.prefix {
		return passedOver
	}
	parts, marked := strings.Split(path, "/"), false
	for i, part := range parts {
		if last := i == len(parts)-1; !last && hiddenFolder(part) || last && g.hiddenFile(part) {
			parts[i], marked = hidden+part, true
		}
	}
	if marked && !g.MatchString(strings.Join(parts, "/")) {
		return passedOver
	}
	return matched
}

// folderMarker ends the name of the empty object that EMR and Hadoop put beside each folder.
const folderMarker = "_$folder$"

// hiddenFolder is false for a partition such as _day=5, as it is in Spark.
func hiddenFolder(name string) bool {
	return strings.HasPrefix(name, "_") && !strings.Contains(name, "=") || strings.HasPrefix(name, ".")
}

func (g glob) hiddenFile(name string) bool {
	return strings.HasPrefix(name, "_") && (g.isData == nil || !g.isData(name)) || strings.HasPrefix(name, ".")
}
