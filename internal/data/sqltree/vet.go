package sqltree

import (
	"cmp"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
)

// Vet refuses a parsed statement of which some part would be ignored. It balances its ANDs and ORs.
func Vet(stmt sqlparser.Statement, restores bool) error {
	listed, used := IsListed(stmt), map[*sqlparser.IntervalExpr]bool{}
	return walk(stmt, 0, func(part any, depth int) (bool, error) {
		if interval := intervalOf(part); interval != nil {
			used[interval] = true
		}
		switch n := part.(type) {
		case *sqlparser.SQLVal:
			return false, nil
		case *sqlparser.IntervalExpr:
			if !used[n] && !restores {
				return false, errLoneInterval
			}
		case *sqlparser.CollateExpr:
			if IsLanguageCollation(n.Collation) && !restores {
				return false, fault.NotSupported("COLLATE %s, which has a language's own rules,", n.Collation)
			}
		case *sqlparser.JSONTableColDef:
			if name := strings.ToLower(n.Type.Type); n.Type.Scale != nil && slices.Contains([]string{"float", "double", "real", "double precision"}, name) {
				return false, fault.NotSupported("%s(M,D) in JSON_TABLE (use DECIMAL)", strings.ToUpper(name))
			}
		case *sqlparser.AndExpr:
			balance(n, func(e *sqlparser.AndExpr) (l, r *sqlparser.Expr) { return &e.Left, &e.Right })
		case *sqlparser.OrExpr:
			balance(n, func(e *sqlparser.OrExpr) (l, r *sqlparser.Expr) { return &e.Left, &e.Right })
		}
		if depth > sqltext.DeepestTree {
			return false, sqltext.ErrTooDeep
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

// VetHints refuses those that would change an answer. The parser takes them for comments.
func VetHints(text string, options sqlparser.ParserOptions) error {
	if !strings.Contains(text, "/*+") {
		return nil
	}
	for t := range sqltext.Tokens(text, options) {
		if !strings.HasPrefix(t.Text, "/*+") {
			continue
		}
		for _, hint := range setVarHint.FindAllStringSubmatch(t.Text, -1) {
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

// VetDefinition looks for what the parser drops. parses tells whether another text is a statement.
func VetDefinition(text string, options sqlparser.ParserOptions, parses func(string) bool) error {
	var previous sqltext.Token
	quoted := text
	for t := range sqltext.Tokens(text, options) {
		if t.Kind == sqltext.CommentToken {
			continue
		} else if clause := strings.ToUpper(previous.Text + " " + t.Text); slices.Contains(droppedClauses, clause) {
			return fault.NotSupported("%s", clause)
		} else if previous = t; t.Is("invisible") {
			at := t.At + len(quoted) - len(text)
			quoted = quoted[:at] + "`" + t.Text + "`" + quoted[at+len(t.Text):]
		}
	}
	if quoted != text && !parses(quoted) { // as it would if the word were a name
		return fault.NotSupported("an INVISIBLE column or index")
	}
	return VetProtection(text, options)
}

// quotedMark is the schema, which MySQL's names lack, of a name that only its quotes tell from a variable's.
var quotedMark = sqlparser.NewTableIdent("quoted")

// IsVariable reports whether a name is that of a user's or the system's variable, and not of a column.
func IsVariable(name *sqlparser.ColName) bool {
	return name.Qualifier.SchemaQualifier != quotedMark && strings.HasPrefix(cmp.Or(name.Qualifier.Name.String(), name.Name.String()), "@")
}

// MarkQuoted marks the columns such as `@timestamp`. The parser forgets their quotes.
func MarkQuoted(stmt sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	if !strings.Contains(text, "`@") && !strings.Contains(text, `"@`) {
		return nil
	}
	quoted, bare := map[string]bool{}, map[string]bool{}
	for t := range sqltext.Tokens(text, options) {
		if quote := t.Text[:1]; t.Kind == sqltext.NameToken && len(t.Text) > 2 && t.Text[1] == '@' {
			quoted[strings.ToLower(strings.ReplaceAll(t.Text[1:len(t.Text)-1], quote+quote, quote))] = true
		} else if t.Kind == sqltext.WordToken && t.Text[0] == '@' {
			bare[strings.ToLower(t.Text)] = true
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

var neutralCollation = regexp.MustCompile(`(?i)^utf8(mb[34])?_(bin|(general|general_mysql500|tolower|unicode|unicode_520)_ci|0900_\w+)$`)

// IsLanguageCollation tells the name of a collation that has contractions or expansions of its own, which the engine lacks.
func IsLanguageCollation(name string) bool {
	return strings.HasPrefix(strings.ToLower(name), "utf8") && !neutralCollation.MatchString(name)
}
