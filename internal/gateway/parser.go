package gateway

import (
	"context"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// mysqlParser respells the text where the engine's parser departs from MySQL's.
// Respelling twice changes nothing more, which matters for the rest of a query of several statements.
type mysqlParser struct{ sql.Parser }

func (p mysqlParser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (stmt sqlparser.Statement, parsed, rest string, err error) {
	text = keepEscapedWildcards(text)
	if stmt, parsed, rest, err = p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options); err != nil {
		return p.Parser.ParseWithOptions(ctx, useOlderSyntax(text), delimiter, multi, options)
	}
	return stmt, parsed, rest, nil
}

func (p mysqlParser) ParseOneWithOptions(ctx context.Context, text string, options sqlparser.ParserOptions) (sqlparser.Statement, int, error) {
	return p.Parser.ParseOneWithOptions(ctx, useOlderSyntax(keepEscapedWildcards(text)), options)
}

// opaque matches strings, and the names and comments in which a quote starts none.
const opaque = `'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|/\*[^!].*?\*/|(?:#|--\s)[^\n]*`

var (
	opaqueToken = regexp.MustCompile(`(?s)` + opaque)
	wildcards   = strings.NewReplacer(`\\`, `\\`, `\%`, `\\%`, `\_`, `\\_`)

	newerSyntax = regexp.MustCompile(`(?is)` + opaque + `|\b(for\s+share)\b|\b(use|force|ignore)\s+(?:index|key)\s*(\([^)]*\))`)
	barePrimary = regexp.MustCompile(`(?i)([(,]\s*)primary(\s*[,)])`)
)

// keepEscapedWildcards keeps the backslash of \% and \_ in strings.
// The engine's parser drops it, so that LIKE 'a\%' would match 'ab'.
func keepEscapedWildcards(text string) string {
	if !strings.Contains(text, `\%`) && !strings.Contains(text, `\_`) {
		return text
	}
	return opaqueToken.ReplaceAllStringFunc(text, func(token string) string {
		if token[0] != '\'' && token[0] != '"' {
			return token
		}
		return wildcards.Replace(token)
	})
}

// useOlderSyntax replaces FOR SHARE, FORCE KEY and FORCE INDEX (PRIMARY), which the engine's parser lacks.
func useOlderSyntax(text string) string {
	return newerSyntax.ReplaceAllStringFunc(text, func(token string) string {
		switch parts := newerSyntax.FindStringSubmatch(token); {
		case parts[1] != "":
			return "LOCK IN SHARE MODE"
		case parts[2] != "":
			return parts[2] + " INDEX " + barePrimary.ReplaceAllString(parts[3], "$1`PRIMARY`$2")
		default:
			return token
		}
	})
}
