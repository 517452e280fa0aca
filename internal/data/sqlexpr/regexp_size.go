package sqlexpr

import (
	"regexp/syntax"
	"strings"

	"bulkhead/internal/base/memory"
)

// These are about what the parts of a pattern take, in all the forms that a matcher makes of it.
const (
	characterBytes   = 256
	unicodeSetBytes  = 16 << 10
	instructionBytes = 256
	// groupBytes is for each pair of an instruction and a group, since a search may be at every instruction at once.
	groupBytes = 32
)

// patternBytes returns about what a pattern takes to compile and run, or 1038. Nothing can stop the compiler once it has begun.
func patternBytes(source string) (int, error) {
	size := len(source) * characterBytes
	if err := memory.CheckPattern(size); err != nil {
		return 0, err
	}
	source = withUnicodeClasses(source)
	size += (strings.Count(source, `\p`) + strings.Count(source, `\P`)) * unicodeSetBytes
	if err := memory.CheckPattern(size); err != nil {
		return 0, err
	}
	if tree, err := syntax.Parse(source, syntax.Perl); err == nil { // the compiler gives the same error
		size += instructionsOf(tree) * (instructionBytes + tree.MaxCap()*groupBytes)
	}
	return size, memory.CheckPattern(size)
}

// instructionsOf cannot overflow, since the parser bounds nested repeats.
func instructionsOf(tree *syntax.Regexp) int {
	count := 1
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, part := range tree.Sub {
		count += instructionsOf(part)
	}
	if tree.Op == syntax.OpRepeat {
		count *= max(tree.Min, tree.Max, 1)
	}
	return count
}
