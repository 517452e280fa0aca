package admin

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format/infile"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// LoadData is a LOAD DATA LOCAL INFILE statement. It runs as one of the forms that Begin gives.
type LoadData struct {
	ast.InjectedStatement
	admin *Admin
	// request is the import that it stands for, but for its URL.
	request importRequest
	file    string
	syntax  infile.Syntax
	// hasOptions is set by a WITH clause, which only a job can heed.
	ignores, replaces, hasOptions bool
}

// loadOptions are the options of an import that say nothing which LOAD DATA's own clauses do.
var loadOptions = strings.Fields(`label dry_run detached max_bad_rows replace_where reload skip_loaded reused_names
	date_format decimal_separator binary_format two_digit_years`)

// loadEncodings has the character sets in which no byte of a longer character can be a terminator or an escape.
var loadEncodings = map[string]string{
	"utf8mb4": "utf-8", "utf8mb3": "utf-8", "utf8": "utf-8", "ascii": "utf-8", "binary": "utf-8",
	"latin1": "windows-1252", "latin2": "iso-8859-2", "latin7": "iso-8859-13", "cp1250": "windows-1250", "cp1251": "windows-1251",
	"cp1256": "windows-1256", "cp1257": "windows-1257", "cp866": "ibm866", "koi8r": "koi8-r", "hebrew": "iso-8859-8",
}

func (a *Admin) readLoad(t *tokens) ast.Statement {
	l := &LoadData{admin: a, syntax: infile.Default}
	refuse := func(what string, args ...any) { t.err = cmp.Or(t.err, fault.NotSupported(what, args...)) }
	if t.take("XML") {
		refuse("LOAD XML")
	}
	t.need("DATA")
	_ = t.take("LOW_PRIORITY") || t.take("CONCURRENT") // they are for MyISAM's table locks
	if !t.take("LOCAL") {
		refuse("LOAD DATA without LOCAL (use IMPORT INTO for files that the nodes can read)")
	}
	t.need("INFILE")
	l.file = t.literal("the file's name")
	l.replaces = t.take("REPLACE")
	l.ignores = !l.replaces && t.take("IGNORE")
	t.need("INTO", "TABLE")
	l.request = importRequest{table: t.table(), hasVariables: true}
	if t.take("PARTITION") {
		refuse("PARTITION")
	}
	charset := "utf8mb4"
	if t.take("CHARSET") || t.take("CHARACTER") && t.take("SET") {
		charset = strings.ToLower(t.value(false))
	}
	if loadEncodings[charset] == "" {
		refuse("LOAD DATA in the character set %s (use bulkhead import --local, with the encoding option)", charset)
	}
	readSyntax(t, &l.syntax)
	if t.take("(") && !t.take(")") {
		l.request.columns = readColumns(t)
	}
	l.request.set = t.clause("SET", ast.WITH)
	given := readOptions(t)
	for name := range given {
		if !slices.Contains(loadOptions, name) {
			refuse("the option %s in LOAD DATA", name)
		}
	}
	l.request.options, l.hasOptions = l.options(charset, given), len(given) > 0
	_, l.syntax.DropsBlank = given["replace_where"] // which refuses an empty file
	t.err = cmp.Or(t.err, l.syntax.Check())
	return l
}

func (l *LoadData) options(charset string, given map[string]string) map[string]string {
	options := l.syntax.Options()
	options["encoding"] = loadEncodings[charset]
	if _, skips := given["skip_loaded"]; !skips { // MySQL remembers no file
		options["reload"] = "true"
	}
	if l.replaces {
		options["on_duplicate"] = string(plan.Replace)
	} else if l.ignores {
		options["on_duplicate"], options["max_bad_rows"] = string(plan.Skip), strconv.Itoa(plan.MaxBadRows)
	}
	maps.Copy(options, given)
	return options
}

// readLoadCharset reads the SET with which mysqlimport begins, and which the engine's grammar lacks.
// It asks that files be loaded as their bytes are, as they are anyway.
func readLoadCharset(t *tokens) ast.Statement {
	if !t.take("@@character_set_database") || !t.take("=") || !t.take("BINARY") {
		return nil
	}
	return statement.As(session.Steers, statement.Exec("SET", func(*statement.Call) error { return nil }))
}

// readSyntax reads FIELDS, LINES and IGNORE n LINES. The parts of the first two come in any order.
func readSyntax(t *tokens, s *infile.Syntax) {
	readParts := func(parts map[string]*string) {
		for first := true; t.err == nil; first = false {
			if t.take("OPTIONALLY") && !strings.EqualFold(t.text, "ENCLOSED") { // it makes no difference to a reader
				t.fail("ENCLOSED")
			}
			part := parts[strings.ToUpper(t.text)]
			if part == nil && first {
				t.fail(strings.Join(slices.Sorted(maps.Keys(parts)), " or "))
			}
			if part == nil {
				return
			}
			t.next()
			t.need("BY")
			*part = t.bytes()
			s.KeepsReturns = s.KeepsReturns || part == &s.LineEnd
		}
	}
	if t.take("FIELDS") || t.take("COLUMNS") {
		readParts(map[string]*string{"TERMINATED": &s.FieldEnd, "ENCLOSED": &s.Quote, "ESCAPED": &s.Escape})
	}
	if t.take("LINES") {
		readParts(map[string]*string{"TERMINATED": &s.LineEnd, "STARTING": &s.LineStart})
	}
	if t.take("IGNORE") {
		if s.IgnoredLines = t.number("a number of lines"); !t.take("ROWS") {
			t.need("LINES")
		}
	}
}

// bytes reads a string, which may be written in hexadecimal.
func (t *tokens) bytes() string {
	if t.kind != ast.HEX && t.kind != ast.HEXNUM {
		return t.literal("a string")
	}
	digits := strings.TrimPrefix(t.next(), "0x")
	decoded, _ := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits) // the tokenizer has checked them
	return string(decoded)
}
