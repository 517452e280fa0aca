package sqlexpr

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqltree"
)

// Parser respells the text where the engine's parser departs from MySQL's.
// Respelling twice changes nothing more, which matters for the rest of a query of several statements.
type Parser struct{ sql.Parser }

// ParseSimple is what the engine reads a stored CHECK or default with.
func (p Parser) ParseSimple(text string) (sqlparser.Statement, error) {
	stmt, err := p.Parser.ParseSimple(text)
	if err != nil {
		return nil, err
	}
	return stmt, CorrectTree(stmt)
}

// ParseWithOptions implements sql.Parser.
func (p Parser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (stmt sqlparser.Statement, parsed, rest string, err error) {
	create, parsed, rest, err := p.parseCreateSelect(ctx, text, delimiter, multi, options)
	switch {
	case err != nil:
		return nil, "", "", err
	case create != nil:
		return create, parsed, rest, nil
	}
	return p.parse(ctx, text, delimiter, multi, options)
}

func (p Parser) parse(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (stmt sqlparser.Statement, parsed, rest string, err error) {
	if text, err = sqltext.Respell(text, options); err != nil {
		return nil, "", "", err
	}
	if text, err = castTypedLiterals(text, options); err != nil {
		return nil, "", "", err
	}
	if stmt, parsed, rest, err = p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options); err != nil {
		opened, refusal := sqltext.OpenQuery(text, options)
		if refusal != nil {
			return nil, "", "", refusal
		}
		older := useOlderSyntax(splitAddedColumns(encloseDefaults(sqltext.EncloseKeyParts(opened, options), options)))
		if stmt, parsed, rest, err = p.Parser.ParseWithOptions(ctx, older, delimiter, multi, options); err != nil {
			if quoted := sqltext.QuoteKeywordNames(older, options); quoted != older {
				stmt, parsed, rest, err = p.Parser.ParseWithOptions(ctx, quoted, delimiter, multi, options)
			}
		}
		if _, selects := stmt.(sqlparser.SelectStatement); err == nil && opened != text && !selects {
			return nil, "", "", fault.New(fault.BadInput, "syntax error: only a query may be in parentheses").WithCode(1064)
		}
	}
	if err != nil && !errors.Is(err, sqlparser.ErrEmpty) {
		for _, parts := range missingSyntax.FindAllStringSubmatch(text, -1) {
			if name := parts[1] + parts[2]; name != "" {
				return nil, "", "", fault.NotSupported("%s", strings.ToUpper(name))
			}
		}
		if name := missingForm(text, options); name != "" {
			return nil, "", "", fault.NotSupported("%s", name)
		}
	}
	if err == nil {
		err = p.finish(ctx, stmt, parsed, options)
	}
	if err != nil {
		stmt = nil
	}
	return stmt, parsed, rest, err
}

type restoresKey struct{}

// Restoring has a Parser take the collations that an earlier release took in a table's definition.
func Restoring(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoresKey{}, true)
}

// finish refuses what the parser has dropped or nothing would heed, and restores what it has forgotten.
func (p Parser) finish(ctx context.Context, stmt sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	if err := cmp.Or(sqltree.Vet(stmt, ctx.Value(restoresKey{}) != nil), sqltree.VetHints(text, options)); err != nil {
		return err
	}
	switch stmt.(type) {
	case *sqlparser.DBDDL:
		return sqltree.VetProtection(text, options)
	case *sqlparser.DDL, *sqlparser.AlterTable:
		if err := sqltree.VetDefinition(text, options, func(other string) bool {
			_, _, err := p.Parser.ParseOneWithOptions(ctx, other, options)
			return err == nil
		}); err != nil && sqltree.IsListed(stmt) {
			return err
		}
	}
	return sqltree.MarkQuoted(stmt, text, options)
}

// ParseOneWithOptions implements sql.Parser.
func (p Parser) ParseOneWithOptions(ctx context.Context, text string, options sqlparser.ParserOptions) (sqlparser.Statement, int, error) {
	stmt, _, rest, err := p.ParseWithOptions(ctx, text, ';', true, options)
	return stmt, len(text) - len(rest), err
}

// opaque matches strings, and the names and comments in which a quote starts none.
const opaque = `'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|/\*(?:[^!].*?)??\*/|#[^\n]*|--(?:\n|$|[\x00- ][^\n]*)`

var (
	newerSyntax   = regexp.MustCompile(`(?is)` + opaque + `|\b(for\s+share)\b|\b(use|force|ignore)\s+(?:index|key)\s*(\([^)]*\))|\bblob\s*\(\s*(\d+)\s*\)|\b(rename\s+tables)\b`)
	missingSyntax = regexp.MustCompile(`(?is)` + opaque + `|(\bwith\s+rollup\b|\bfor\s+share\s+(?:nowait|skip\s+locked)\b|\bdelete\s+ignore\b|\bmember\s+of\b|:=|\b(?:year|day|hour|minute|second)_(?:month|hour|minute|(?:micro)?second)\b)|[<>=]\s*(any|all|some)\s*\(`)
	columnList    = regexp.MustCompile(`(?is)` + opaque + `|\badd(?:\s+column)?\s*\(|[(),]`)
	barePrimary   = regexp.MustCompile(`(?i)([(,]\s*)primary(\s*[,)])`)
)

// missingForms are more of what the engine's parser lacks. Each matches a statement's tokens, with a space after each and a ? for a quoted one.
var missingForms = []struct {
	name   string
	tokens *regexp.Regexp
}{
	{"DO (use SELECT)", regexp.MustCompile(`^do \S`)},
	{"SET PASSWORD (use ALTER USER)", regexp.MustCompile(`^set password (for|=|to) `)},
	{"ALTER USER USER() (name the account)", regexp.MustCompile(`^alter user (if exists )?user \( \) `)},
	{"an alias in DELETE FROM (write DELETE alias FROM)", regexp.MustCompile(`^delete from \S+ (\. \S+ )?as `)},
	{"an alias for the row of INSERT … SET (use VALUES)", regexp.MustCompile(`^insert .*\bset .* as \S+ on duplicate `)},
	{"RETURNING, ON EMPTY or ON ERROR in JSON_VALUE", regexp.MustCompile(`\bjson_value \( .* \? (returning|(null|error|default \S+) on (empty|error)) `)},
}

// missingForm names what keeps a statement from being parsed, if it can.
func missingForm(text string, options sqlparser.ParserOptions) string {
	var tokens strings.Builder
	for t := range sqltext.StatementTokens(text, options) {
		if t.Kind == sqltext.StringToken || t.Kind == sqltext.NameToken {
			tokens.WriteString("? ")
		} else if t.Kind != sqltext.CommentToken {
			tokens.WriteString(strings.ToLower(t.Text) + " ")
		}
	}
	for _, form := range missingForms {
		if form.tokens.MatchString(tokens.String()) {
			return form.name
		}
	}
	return ""
}

// useOlderSyntax replaces FOR SHARE, RENAME TABLES, BLOB(n), FORCE KEY and FORCE INDEX (PRIMARY), which the engine's parser lacks.
func useOlderSyntax(text string) string {
	return newerSyntax.ReplaceAllStringFunc(text, func(token string) string {
		switch parts := newerSyntax.FindStringSubmatch(token); {
		case parts[1] != "":
			return "LOCK IN SHARE MODE"
		case parts[2] != "":
			return parts[2] + " INDEX " + barePrimary.ReplaceAllString(parts[3], "$1`PRIMARY`$2")
		case parts[4] != "":
			return blobOf(parts[4])
		case parts[5] != "":
			return "RENAME TABLE"
		default:
			return token
		}
	})
}

// blobOf names the smallest type that holds so many bytes.
func blobOf(digits string) string {
	switch size, _ := strconv.ParseUint(digits, 10, 64); { // too many give the largest
	case size > 1<<24-1:
		return "LONGBLOB"
	case size > 1<<16-1:
		return "MEDIUMBLOB"
	case size > 1<<8-1 || size == 0:
		return "BLOB"
	default:
		return "TINYBLOB"
	}
}

// splitAddedColumns spells ADD COLUMN (a, b) as ADD COLUMN a, ADD COLUMN b.
func splitAddedColumns(text string) string {
	depth := 0 // of parentheses, from the list's own
	return columnList.ReplaceAllStringFunc(text, func(token string) string {
		switch {
		case depth == 0 && (token[0] == 'a' || token[0] == 'A'):
			depth = 1
			return "ADD COLUMN "
		case depth == 1 && token == ",":
			return ", ADD COLUMN "
		case depth > 0 && token == "(":
			depth++
		case depth > 0 && token == ")":
			if depth--; depth == 0 {
				return " "
			}
		}
		return token
	})
}

// encloseDefaults spells DEFAULT(a) as (DEFAULT(`a`)). The engine's grammar takes it neither as an operand nor of a keyword.
func encloseDefaults(text string, options sqlparser.ParserOptions) string {
	var enclosed strings.Builder
	var last [4]sqltext.Token
	copied := 0
	for t := range sqltext.StatementTokens(text, options) {
		if t.Is("create") || t.Is("alter") {
			return text
		}
		last = [4]sqltext.Token{last[1], last[2], last[3], t}
		if name := last[2]; last[0].Is("default") && last[1].Text == "(" && t.Text == ")" {
			if name.Kind == sqltext.WordToken {
				name.Text = "`" + name.Text + "`"
			}
			enclosed.WriteString(text[copied:last[0].At] + "(DEFAULT(" + name.Text + "))")
			copied = t.At + 1
		}
	}
	return enclosed.String() + text[copied:]
}
