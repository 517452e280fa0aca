package sqlexpr

import (
	"cmp"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// vet refuses a parsed statement of which some part would be ignored. It balances its ANDs and ORs.
func vet(stmt sqlparser.Statement, restores bool) error {
	listed := isListed(stmt)
	return walk(stmt, 0, func(part any, depth int) (bool, error) {
		switch n := part.(type) {
		case *sqlparser.SQLVal:
			return false, nil
		case *sqlparser.CollateExpr:
			if ofLanguage(n.Collation) && !restores {
				return false, fault.NotSupported("COLLATE %s, which has a language's own rules,", n.Collation)
			}
		case *sqlparser.AndExpr:
			balance(n, func(e *sqlparser.AndExpr) (l, r *sqlparser.Expr) { return &e.Left, &e.Right })
		case *sqlparser.OrExpr:
			balance(n, func(e *sqlparser.OrExpr) (l, r *sqlparser.Expr) { return &e.Left, &e.Right })
		}
		if depth > deepestTree {
			return false, ErrTooDeep
		} else if v := reflect.Indirect(reflect.ValueOf(part)); listed && v.Kind() == reflect.Struct {
			return true, checkFields(v)
		}
		return true, nil
	})
}

// balance makes a shallow tree of a long chain of one operator, and keeps the order of its operands.
func balance[T any, P interface {
	*T
	sqlparser.Expr
}](root P, sides func(P) (left, right *sqlparser.Expr)) {
	const short = 32
	var operands []sqlparser.Expr
	var first sqlparser.Expr = root
	for link, ok := root, true; ok; link, ok = first.(P) {
		left, right := sides(link)
		first, operands = *left, append(operands, *right)
	}
	if len(operands) < short {
		return
	}
	operands = append(operands, first)
	slices.Reverse(operands)
	var join func(into P, operands []sqlparser.Expr) sqlparser.Expr
	join = func(into P, operands []sqlparser.Expr) sqlparser.Expr {
		if len(operands) == 1 {
			return operands[0]
		}
		left, right := sides(into)
		*left, *right = join(new(T), operands[:len(operands)/2]), join(new(T), operands[len(operands)/2:])
		return into
	}
	join(root, operands)
}

var (
	setVarHint = regexp.MustCompile(`(?i)\bset_var\s*\(\s*(\w+)`)
	aboutPlans = regexp.MustCompile(`(?i)^(optimizer_\w+|\w+_(buffer|table|mem|block)_size|eq_range_index_dive_limit|max_seeks_for_key|\w+_engine)$`)
)

// vetHints refuses those that would change an answer. The parser takes them for comments.
func vetHints(text string, options sqlparser.ParserOptions) error {
	if !strings.Contains(text, "/*+") {
		return nil
	}
	for t := range tokensOf(text, options) {
		if !strings.HasPrefix(t.text, "/*+") {
			continue
		}
		for _, hint := range setVarHint.FindAllStringSubmatch(t.text, -1) {
			if !aboutPlans.MatchString(hint[1]) {
				return fault.NotSupported("the hint SET_VAR(%.64s) (use SET)", hint[1])
			}
		}
	}
	return nil
}

// heededFields is the table heeded, by type and field number.
var heededFields = sync.OnceValue(func() map[reflect.Type][]bool {
	all := map[reflect.Type][]bool{}
	for _, entry := range heeded {
		t := reflect.TypeOf(entry.node)
		for field := range t.Fields() {
			all[t] = append(all[t], !field.IsExported() || field.Name == "Auth" || slices.Contains(strings.Fields(entry.fields), field.Name))
		}
	}
	return all
})

func checkFields(node reflect.Value) error {
	allowed := heededFields()[node.Type()]
	for i := range node.NumField() {
		if field := node.Field(i); (allowed == nil || !allowed[i]) && !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0) {
			name := node.Type().Name() + "." + node.Type().Field(i).Name
			return fault.NotSupported("%s", cmp.Or(refusedFields[name], refusedFields[node.Type().Name()], name))
		}
	}
	return nil
}

// droppedClauses are those of CREATE TABLE and ALTER TABLE of which the parser may keep nothing, though they change results.
var droppedClauses = []string{"NOT ENFORCED", "PARTITION BY", "ALTER IGNORE", "DISCARD TABLESPACE", "IMPORT TABLESPACE", "SYSTEM VERSIONING"}

// vetDefinition looks for what the parser drops. parses tells whether another text is a statement.
func vetDefinition(text string, options sqlparser.ParserOptions, parses func(string) bool) error {
	var previous token
	quoted := text
	for t := range tokensOf(text, options) {
		if t.kind == commentToken {
			continue
		} else if clause := strings.ToUpper(previous.text + " " + t.text); slices.Contains(droppedClauses, clause) {
			return fault.NotSupported("%s", clause)
		} else if previous = t; t.is("invisible") {
			at := t.at + len(quoted) - len(text)
			quoted = quoted[:at] + "`" + t.text + "`" + quoted[at+len(t.text):]
		}
	}
	if quoted != text && !parses(quoted) { // as it would if the word were a name
		return fault.NotSupported("an INVISIBLE column or index")
	}
	return vetProtection(text, options)
}

// quotedMark is the schema, which MySQL's names lack, of a name that only its quotes tell from a variable's.
var quotedMark = sqlparser.NewTableIdent("quoted")

// IsVariable reports whether a name is that of a user's or the system's variable, and not of a column.
func IsVariable(name *sqlparser.ColName) bool {
	return name.Qualifier.SchemaQualifier != quotedMark && strings.HasPrefix(cmp.Or(name.Qualifier.Name.String(), name.Name.String()), "@")
}

// markQuoted marks the columns such as `@timestamp`. The parser forgets their quotes.
func markQuoted(stmt sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	if !strings.Contains(text, "`@") && !strings.Contains(text, `"@`) {
		return nil
	}
	quoted, bare := map[string]bool{}, map[string]bool{}
	for t := range tokensOf(text, options) {
		if quote := t.text[:1]; t.kind == nameToken && len(t.text) > 2 && t.text[1] == '@' {
			quoted[strings.ToLower(strings.ReplaceAll(t.text[1:len(t.text)-1], quote+quote, quote))] = true
		} else if t.kind == wordToken && t.text[0] == '@' {
			bare[strings.ToLower(t.text)] = true
		}
	}
	return Walk(func(node sqlparser.SQLNode) (bool, error) {
		if column, ok := node.(*sqlparser.ColName); ok && IsVariable(column) {
			if name := strings.ToLower(cmp.Or(column.Qualifier.Name.String(), column.Name.String())); quoted[name] && bare[name] {
				return false, fault.NotSupported("a column and a variable that are both named %.64s", name)
			} else if quoted[name] {
				column.Qualifier.SchemaQualifier = quotedMark
			}
		}
		return true, nil
	}, stmt)
}
