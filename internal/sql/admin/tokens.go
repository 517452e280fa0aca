package admin

import (
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/statement"
)

// tokens reads a statement with the engine's tokenizer. After the first error it matches nothing more.
type tokens struct {
	scanner *ast.Tokenizer
	source  string
	options ast.ParserOptions
	kind    int
	text    string
	err     error
}

func newTokens(text string, options ast.ParserOptions) *tokens {
	scan := ast.NewStringTokenizer
	if options.AnsiQuotes {
		scan = ast.NewStringTokenizerForAnsiQuotes
	}
	t := &tokens{scanner: scan(text), source: text, options: options}
	t.next()
	return t
}

// next moves on, and returns the text of the token that it leaves.
func (t *tokens) next() (left string) {
	kind, text := t.scanner.Scan()
	for kind == ast.COMMENT {
		kind, text = t.scanner.Scan()
	}
	left, t.kind, t.text = t.text, kind, string(text)
	if kind > 0 && kind <= '~' {
		t.text = string(rune(kind))
	}
	return left
}

// position is where the next token ends.
func (t *tokens) position() int { return min(t.scanner.Position-1, len(t.source)) }

// fail never quotes the statement, whose URL may hold a credential by mistake.
func (t *tokens) fail(expected string) {
	if t.err == nil {
		t.err = statement.SyntaxError("expected %s near position %d", expected, t.position())
	}
}

// take consumes a keyword or a punctuation mark, if it is next.
func (t *tokens) take(word string) bool {
	found := t.err == nil && t.kind != ast.STRING && strings.EqualFold(t.text, word)
	if found {
		t.next()
	}
	return found
}

func (t *tokens) need(words ...string) {
	for _, word := range words {
		if !t.take(word) {
			t.fail(word)
		}
	}
}

func (t *tokens) expect(ok bool, what string) string {
	if !ok || t.err != nil {
		t.fail(what)
		return ""
	}
	return t.next()
}

// isName is true of keywords too: none is ambiguous where these statements want a name.
func (t *tokens) isName() bool { return t.kind == ast.ID || ast.KeywordString(t.kind) != "" }

func (t *tokens) name(what string) string { return t.expect(t.isName(), what) }

func (t *tokens) literal(what string) string {
	return t.expect(t.kind == ast.STRING, what+", in quotes")
}

func (t *tokens) number(what string) uint64 {
	n, err := strconv.ParseUint(t.text, 10, 64)
	t.expect(err == nil, what)
	return n
}

// value reads what follows an option's equals sign. A word is put in lower case, unless it stands for a file's text.
func (t *tokens) value(keepCase bool) string {
	switch {
	case t.kind == ast.STRING:
		return t.next()
	case t.take("-"):
		return "-" + t.expect(t.kind == ast.INTEGRAL, "a number")
	case t.kind == ast.NULL:
		t.fail("the option's value, which cannot be NULL (leave the option out, or quote the word)")
	}
	word := t.expect(t.isName() || t.kind == ast.INTEGRAL || t.kind == ast.FLOAT, "the option's value")
	if keepCase {
		return word
	}
	return strings.ToLower(word)
}

func (t *tokens) table() (table ast.TableName) {
	table.Name = ast.NewTableIdent(t.name("a table's name"))
	if t.take(".") {
		table.DbQualifier, table.Name = table.Name, ast.NewTableIdent(t.name("a table's name"))
	}
	return table
}

// finish returns where the statement ends, its semicolon included.
func (t *tokens) finish() int {
	if t.kind == ';' {
		return t.position()
	}
	if t.kind != 0 {
		t.fail("the end of the statement")
	}
	return len(t.source)
}
