package ddl

import (
	"context"
	"regexp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var (
	indexStatement = regexp.MustCompile(`(?is)^(?:\s|--[^\n]*\n|#[^\n]*\n|/\*.*?\*/)*(?:CREATE|DROP)\s+(?:UNIQUE\s+)?INDEX\s`)
	onlineHints    = regexp.MustCompile(`(?i)(?:[\s,]*\b(?:ALGORITHM|LOCK)\s*=?\s*(?:DEFAULT|INSTANT|INPLACE|COPY|NONE|SHARED|EXCLUSIVE)\b)+\s*(?:;|$)`)
)

// readHinted parses CREATE INDEX and DROP INDEX with a closing ALGORITHM or
// LOCK, which the engine's grammar lacks. Every build is online, so they are dropped.
func (r *Runner) readHinted(text string, options ast.ParserOptions) (stmt ast.Statement, end int) {
	if first := strings.TrimSpace(text); first == "" || !strings.ContainsRune("CcDd-#/", rune(first[0])) || !indexStatement.MatchString(text) {
		return nil, 0
	}
	hints := onlineHints.FindStringIndex(text)
	if hints == nil {
		return nil, 0
	}
	// This fails if the match is inside a string, or in a later statement.
	stmt, err := ast.ParseWithOptions(context.Background(), text[:hints[0]], options)
	if err != nil {
		return nil, 0
	}
	return r.replace(stmt), hints[1]
}
