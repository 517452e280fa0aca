package sqltext

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// CutViewStatement finds a CREATE, ALTER or DROP VIEW at the start of a text. It returns where that ends, or 0, and the
// statement as any sql_mode reads it: with backticks around names, and no comment, nor the ends of those that run.
func CutViewStatement(text string, options sqlparser.ParserOptions) (plain string, end int) {
	var out strings.Builder
	var last Token
	isView := false
	end = len(text)
	for t := range StatementTokens(text, options) {
		switch {
		case t.Kind == CommentToken:
			continue
		case t.Text == ";":
			end = t.At + 1
			continue
		case isView, last.Text == "=", last.Text == "@", last.Text == ".", t.Text[0] == '@', t.Kind == markToken && last.Text != "":
		case last.Text == "" && !t.isAny("create alter drop"):
			return "", 0
		case t.Is("view"):
			isView = true
		case last.Text != "" && !t.isAny("or replace algorithm definer sql security invoker"):
			return "", 0
		}
		if gap := text[last.At+len(last.Text) : t.At]; strings.TrimSpace(gap) == "" {
			out.WriteString(gap)
		} else {
			out.WriteByte(' ')
		}
		if last = t; t.Kind == NameToken && len(t.Text) > 1 && t.Text[0] == '"' && strings.HasSuffix(t.Text, `"`) {
			t.Text = "`" + strings.ReplaceAll(t.name(), "`", "``") + "`"
		}
		out.WriteString(t.Text)
	}
	if !isView {
		return "", 0
	}
	return out.String(), end
}

// name is a word's or a quoted name's, and empty for any other token.
func (t Token) name() string {
	if t.Kind == NameToken && len(t.Text) > 1 {
		quote := t.Text[:1]
		return strings.ReplaceAll(t.Text[1:len(t.Text)-1], quote+quote, quote)
	} else if t.Kind == WordToken {
		return t.Text
	}
	return ""
}

// Reference is a name in a query, with those that qualify it.
type Reference struct {
	Kind  ReferenceKind
	Names []string
	// At and End are its place in the text. Rest is where the second of its names starts, if it has one.
	At, Rest, End int
}

// ReferenceKind tells what a Reference names.
type ReferenceKind int

const (
	// ColumnReference has its table and its database.
	ColumnReference ReferenceKind = iota
	// TableReference is in a FROM clause. It may name a common table, or DUAL.
	TableReference
	// StarReference is an item of a select list.
	StarReference
)

// References lists, in their order, those in the query of a statement that CutViewStatement has returned.
// The parser's tree does not tell their places.
func References(query string) (found []Reference) {
	type level struct{ selects, inFrom bool }
	all := append(slices.Collect(Tokens(query, sqlparser.ParserOptions{})), Token{}, Token{})
	levels, wantsTable := []level{{}}, false
	for i := 0; i < len(all)-2; i++ {
		t, l := all[i], &levels[len(levels)-1]
		r := Reference{Names: []string{t.name()}, At: t.At}
		for ; all[i].name() != "" && all[i+1].Text == "." && (all[i+2].name() != "" || all[i+2].Text == "*"); i += 2 {
			if r.Names = append(r.Names, all[i+2].name()); r.Rest == 0 {
				r.Rest = all[i+2].At
			}
		}
		r.End = all[i].At + len(all[i].Text)
		is := func(words string) bool { return len(r.Names) == 1 && t.isAny(words) }
		next, wanted := all[i+1], wantsTable
		wantsTable = false
		switch {
		case t.Text == "(":
			levels, wantsTable = append(levels, level{inFrom: wanted}), wanted
		case t.Text == ")" && len(levels) > 1:
			levels = levels[:len(levels)-1]
		case is("select"):
			*l = level{selects: true}
		case is("from") && l.selects, l.inFrom && (t.Text == "," || is("join straight_join")), wanted && is("lateral"):
			l.inFrom, wantsTable = true, true
		case is("with values where group having window order limit union intersect except"):
			l.inFrom = false
		case wanted && r.Names[0] != "" && next.Text != "(":
			r.Kind = TableReference
			found = append(found, r)
		case all[i].Text == "*" && (next.Text == "," || next.Is("from")):
			r.Kind = StarReference
			found = append(found, r)
		case len(r.Names) == 3:
			found = append(found, r)
		}
	}
	return found
}

// Replace puts what spell gives in the place of each of a query's references.
func Replace(query string, all []Reference, spell func(n int, written string) string) string {
	var out strings.Builder
	copied := 0
	for n, r := range all {
		out.WriteString(query[copied:r.At] + spell(n, query[r.At:r.End]))
		copied = r.End
	}
	return out.String() + query[copied:]
}

// ReplaceReal puts another type in the place of each REAL, whose meaning depends on sql_mode.
func ReplaceReal(query, typ string) string {
	var places []Reference
	var last Token
	for t := range Tokens(query, sqlparser.ParserOptions{}) {
		if t.Is("real") && last.Text != "." {
			places = append(places, Reference{At: t.At, End: t.At + len(t.Text)})
		}
		last = t
	}
	return Replace(query, places, func(int, string) string { return typ })
}

// HasPipes reports whether a text has the operator ||, whose meaning depends on sql_mode.
func HasPipes(text string) bool {
	for t := range Tokens(text, sqlparser.ParserOptions{}) {
		if t.Text == "|" && strings.HasPrefix(text[t.At:], "||") {
			return true
		}
	}
	return false
}

// BareNames has, in lower case, the words and quoted names of a query that follow no dot.
func BareNames(query string) map[string]bool {
	names := map[string]bool{}
	var last Token
	for t := range Tokens(query, sqlparser.ParserOptions{}) {
		if t.name() != "" && last.Text != "." {
			names[strings.ToLower(t.name())] = true
		}
		last = t
	}
	return names
}

// EscapeCarriageReturns spells those in a query's strings with a backslash.
func EscapeCarriageReturns(query string) string {
	var places []Reference
	for t := range Tokens(query, sqlparser.ParserOptions{}) {
		if t.Kind != NameToken && strings.Contains(t.Text, "\r") {
			places = append(places, Reference{At: t.At, End: t.At + len(t.Text)})
		}
	}
	escapes := strings.NewReplacer(`\\`, `\\`, "\\\r", `\r`, "\r", `\r`)
	return Replace(query, places, func(_ int, text string) string { return escapes.Replace(text) })
}

// WithoutIndexHints leaves out each USE, FORCE or IGNORE INDEX, with its list.
func WithoutIndexHints(query string) string {
	var hints []Reference
	var last Token
	for t := range Tokens(query, sqlparser.ParserOptions{}) {
		if last.isAny("use force ignore") && t.isAny("index key") {
			hints = append(hints, Reference{At: last.At})
		} else if n := len(hints) - 1; n >= 0 && hints[n].End == 0 && t.Text == ")" {
			hints[n].End = t.At + 1
		}
		last = t
	}
	return Replace(query, hints, func(int, string) string { return "" })
}
