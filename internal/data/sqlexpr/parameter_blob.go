package sqlexpr

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// MySQL compares and joins a BLOB parameter as text, but counts its bytes in the functions that measure or cut it, also once some others
// have passed it on. Where those leave its bytes as they are, it is made binary here. The other cases are refused.
var (
	countsUnits = strings.Fields("char_length character_length ord")
	cutsUnits   = strings.Fields("insert left lpad mid reverse right rpad substr substring")
	keepsUnits  = strings.Fields("any_value ltrim nullif repeat rtrim")
	// passesUnits pass it on too, in ways that no binary string imitates.
	passesUnits = strings.Fields("lcase lower make_set max min ucase upper")
	// mayMakeBinary give a binary string if all their other results are NULL, and readsCase then differ.
	mayMakeBinary = strings.Fields("greatest if ifnull least")
	readsCase     = strings.Fields("charset collation field instr lcase locate lower position soundex ucase upper")
)

var errAmbiguousBlob = fault.NotSupported("this use of a BLOB parameter that spells text " +
	"(send it as text, or write CAST(? AS CHAR) or CAST(? AS BINARY)),")

// spellsText reports whether a value is a BLOB that Parameter takes for text.
func spellsText(value sqltypes.Value) bool {
	return value.Type() == sqltypes.Blob && utf8.Valid(value.Raw())
}

// isAmbiguous reports whether that text has fewer characters than bytes.
func isAmbiguous(value sqltypes.Value) bool {
	return spellsText(value) && utf8.RuneCount(value.Raw()) < value.Len()
}

// mayKeepBytes are the words without which no statement tells a BLOB of ASCII from text.
var mayKeepBytes = append(strings.Fields("json @ like regexp"), readsCase...)

// NeedsTypeBlobs is false for most statements that TypeBlobs would leave as they are.
func NeedsTypeBlobs(text string, values []sqltypes.Value) bool {
	if !slices.ContainsFunc(values, spellsText) {
		return false
	}
	text = strings.ToLower(text)
	return slices.ContainsFunc(values, isAmbiguous) || slices.ContainsFunc(mayKeepBytes, func(word string) bool { return strings.Contains(text, word) })
}

// TypeBlobs makes binary the ambiguous BLOBs whose bytes a statement counts, and reports whether there are any.
// Its tree must be as it was parsed, and then suits only these values.
func TypeBlobs(tree sqlparser.SQLNode, values []sqltypes.Value) (found bool, err error) {
	known := map[flowKey]flow{}
	b, all := followBlobs(tree, values, known, true), followBlobs(tree, values, known, false)
	if sqltree.Contains(tree, b.isMisread) || sqltree.Contains(tree, all.becomesJSON) || sqltree.Contains(tree, all.isReadAsBytes) {
		return false, errAmbiguousBlob
	}
	var wanted []*sqlparser.Expr // the places that need whole characters
	err = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if set, ok := node.(*sqlparser.SetVarExpr); ok { // a variable is binary from then on
			if _, bare := set.Expr.(*sqlparser.SQLVal); bare {
				all.retype(all.flowOf(set.Expr))
			} else if !b.flowOf(set.Expr).isEmpty() {
				return false, errAmbiguousBlob
			}
		}
		if f, ok := node.(*sqlparser.FuncExpr); ok && slices.Contains(readsCase, f.Name.Lowered()) {
			for _, item := range f.Exprs {
				if arg, ok := item.(*sqlparser.AliasedExpr); ok && !b.flowOf(arg.Expr).isEmpty() {
					wanted = append(wanted, &arg.Expr)
				}
			}
		}
		for _, operand := range operandsOf(node) {
			if b.makeBinary(*operand) {
				*operand, found = onceBuilt(withOwnType(*operand), asTextAgain), true
			}
		}
		found = b.makeBinary(node) || found
		return true, nil
	}, tree)
	for _, place := range wanted {
		*place = onceBuilt(withOwnType(*place), refuseBytes)
	}
	return found, err
}

func refuseBytes(ctx *sql.Context, piece sql.Expression) (sql.Expression, error) {
	if isBytes(piece.Type(ctx)) {
		return nil, errAmbiguousBlob
	}
	return piece, nil
}

// blobs follows some of the BLOBs through a statement.
type blobs struct {
	values        []sqltypes.Value
	onlyAmbiguous bool
	// known has the flows of calls, which each level above them asks for again. Whoever changes a value or a column clears it.
	known map[flowKey]flow
	// columns has the names that queries give them.
	columns map[string]bool
}

func (b blobs) follows(value sqltypes.Value) bool {
	return isAmbiguous(value) || !b.onlyAmbiguous && spellsText(value)
}

type flowKey struct {
	call          sqlparser.Expr
	onlyAmbiguous bool
}

func (b blobs) remembered(call sqlparser.Expr, follow func() flow) flow {
	key := flowKey{call, b.onlyAmbiguous}
	if _, isKnown := b.known[key]; !isKnown {
		b.known[key] = follow()
	}
	return b.known[key]
}

// flow is the BLOBs that an expression may hand on.
type flow struct {
	// plain has the places of those that it would hand on alike as binary strings. odd is set if there are others.
	plain []int
	odd   bool
	// binary is set if MySQL has made binary strings of them.
	binary bool
}

func (f flow) isEmpty() bool { return len(f.plain) == 0 && !f.odd }
func (f flow) oddly() flow   { return flow{odd: !f.isEmpty(), binary: f.binary} }

// followBlobs repeats until a name has passed through all the queries that select it.
func followBlobs(tree sqlparser.SQLNode, values []sqltypes.Value, flows map[flowKey]flow, onlyAmbiguous bool) blobs {
	b := blobs{values: values, onlyAmbiguous: onlyAmbiguous, known: flows, columns: map[string]bool{}}
	for known := -1; known < len(b.columns); {
		known = len(b.columns)
		_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
			var names sqlparser.Columns
			switch n := node.(type) {
			case *sqlparser.AliasedExpr:
				if !n.As.IsEmpty() && !b.flowOf(n.Expr).isEmpty() {
					names = append(names, n.As)
				}
			case *sqlparser.CommonTableExpr:
				if query, ok := n.Expr.(*sqlparser.Subquery); ok && !b.flowOf(query).isEmpty() {
					names = n.Columns
				}
			case *sqlparser.Subquery:
				if !b.flowOf(n).isEmpty() {
					names = n.Columns
				}
			}
			for _, name := range names {
				b.columns[name.Lowered()] = true
				clear(b.known)
			}
			return true, nil
		}, tree)
	}
	return b
}

func (b blobs) flowOf(trees ...sqlparser.Expr) (all flow) {
	for _, tree := range trees {
		f := b.flowOfOne(tree)
		all = flow{append(all.plain, f.plain...), all.odd || f.odd, all.binary || f.binary}
	}
	return all
}

func (b blobs) flowOfOne(tree sqlparser.Expr) flow {
	switch e := tree.(type) {
	case *sqlparser.ParenExpr:
		return b.flowOf(e.Expr)
	case *sqlparser.TrimExpr:
		return b.flowOf(e.Str)
	case *sqlparser.FuncExpr:
		return b.remembered(e, func() flow { return b.flowOfCall(e.Name.Lowered(), argumentsOf(e)) })
	case *sqlparser.CaseExpr:
		return b.remembered(e, func() flow { return b.flowOfChoice(resultsOfCase(e)) })
	case *sqlparser.ColName:
		return flow{odd: b.columns[e.Name.Lowered()]}
	case *sqlparser.Subquery:
		if selected, ok := e.Select.(*sqlparser.Select); ok {
			return b.flowOf(argumentsOf(&sqlparser.FuncExpr{Exprs: selected.SelectExprs})...).oddly()
		}
	case *sqlparser.SQLVal:
		n, _ := strconv.Atoi(strings.TrimPrefix(string(e.Val), ":v"))
		if e.Type == sqlparser.ValArg && n >= 1 && n <= len(b.values) && b.follows(b.values[n-1]) {
			return flow{plain: []int{n - 1}}
		}
	}
	return flow{}
}

func (b blobs) flowOfCall(name string, args []sqlparser.Expr) flow {
	switch {
	case len(args) == 0:
	case (name == "coalesce" || name == "nullif") && slices.ContainsFunc(args, isNull) && b.flowOfChoice(args).binary:
		f := b.flowOf(args...)
		f.binary = true
		return f
	case name == "concat" && b.flowOf(args...).binary && !slices.ContainsFunc(args, b.isOtherText):
		return flow{odd: true, binary: true}
	case slices.Contains(cutsUnits, name) || slices.Contains(keepsUnits, name):
		return b.flowOf(args[0])
	case slices.Contains(passesUnits, name):
		return b.flowOf(args...).oddly()
	case name == "coalesce":
		given := slices.DeleteFunc(args, isNull)
		if len(given) > 0 && b.flowOf(given[1:]...).isEmpty() && !slices.ContainsFunc(given[1:], func(e sqlparser.Expr) bool { return !isConstant(e) }) {
			return b.flowOf(given[0])
		}
		return b.flowOf(given...).oddly()
	case slices.Contains(mayMakeBinary, name):
		if name == "if" {
			args = args[1:]
		}
		return b.flowOfChoice(args)
	}
	return flow{}
}

func (b blobs) flowOfChoice(results []sqlparser.Expr) flow {
	if b.flowOf(results...).isEmpty() || slices.ContainsFunc(results, b.isOtherText) {
		return flow{}
	}
	return flow{odd: true, binary: true}
}

// isOtherText reports whether a result gives a choice its character set. A parameter may be NULL or another BLOB.
func (b blobs) isOtherText(result sqlparser.Expr) bool {
	value, isValue := result.(*sqlparser.SQLVal)
	return !isNull(result) && b.flowOf(result).isEmpty() && (!isValue || value.Type != sqlparser.ValArg)
}

// isMisread reports whether MySQL reads a BLOB here as neither text nor a binary string would be read.
func (b blobs) isMisread(node sqlparser.SQLNode) bool {
	switch e := node.(type) {
	case *sqlparser.ComparisonExpr:
		return (e.Operator == sqlparser.RegexpStr || e.Operator == sqlparser.NotRegexpStr) && !b.flowOf(e.Left, e.Right).isEmpty()
	case *sqlparser.SubstrExpr:
		return e.Name != nil && b.flowOf(e.Name).odd
	case *sqlparser.FuncExpr:
		name, args := e.Name.Lowered(), argumentsOf(e)
		switch {
		case len(args) == 0:
		case strings.HasPrefix(name, "regexp_"): // which take it for latin1
			return !b.flowOf(args...).isEmpty()
		case (name == "lpad" || name == "rpad") && len(args) == 3:
			return b.flowOf(args[0]).odd || !b.flowOf(args[2]).isEmpty() || !b.flowOf(args[0]).isEmpty() && !b.isASCII(args[2])
		case counts(name):
			return b.flowOf(args[0]).odd
		}
	}
	return false
}

// isReadAsBytes reports whether a choice has made a binary string of a BLOB, in a place that tells one from text.
func (b blobs) isReadAsBytes(node sqlparser.SQLNode) bool {
	switch e := node.(type) {
	case *sqlparser.ComparisonExpr:
		matches := strings.HasSuffix(e.Operator, sqlparser.LikeStr) || strings.HasSuffix(e.Operator, sqlparser.RegexpStr)
		return matches && b.flowOf(e.Left, e.Right).binary
	case *sqlparser.FuncExpr:
		name := e.Name.Lowered()
		return (slices.Contains(readsCase, name) || strings.HasPrefix(name, "regexp_")) && b.flowOf(argumentsOf(e)...).binary
	}
	return false
}

// becomesJSON reports whether a BLOB is to be a document or a part of one. MySQL spells it in base64, or fails.
func (b blobs) becomesJSON(node sqlparser.SQLNode) bool {
	switch e := node.(type) {
	case *sqlparser.ConvertExpr:
		return strings.EqualFold(e.Type.Type, "json") && !b.flowOf(e.Expr).isEmpty()
	case *sqlparser.JSONTableExpr:
		return !b.flowOf(e.Data).isEmpty()
	case *sqlparser.FuncExpr:
		return strings.HasPrefix(e.Name.Lowered(), "json_") && !b.flowOf(argumentsOf(e)...).isEmpty()
	}
	return false
}

func (b blobs) isASCII(tree sqlparser.Expr) bool {
	value, ok := tree.(*sqlparser.SQLVal)
	if !ok {
		return false
	} else if n, _ := strconv.Atoi(strings.TrimPrefix(string(value.Val), ":v")); value.Type == sqlparser.ValArg && n >= 1 && n <= len(b.values) {
		return isASCII(b.values[n-1].ToString())
	}
	return isASCII(string(value.Val))
}

func counts(function string) bool {
	return slices.Contains(countsUnits, function) || slices.Contains(cutsUnits, function)
}

// makeBinary reports whether a node measures or cuts an ambiguous BLOB, which it no longer is then.
func (b blobs) makeBinary(node sqlparser.SQLNode) bool {
	f, ok := node.(*sqlparser.FuncExpr)
	if !ok || !counts(f.Name.Lowered()) || len(f.Exprs) == 0 {
		return false
	}
	counted := b.flowOf(argumentsOf(f)[0])
	b.retype(counted)
	return len(counted.plain) > 0
}

func (b blobs) retype(f flow) {
	for _, at := range f.plain {
		b.values[at] = sqltypes.MakeTrusted(sqltypes.VarBinary, b.values[at].Raw())
		clear(b.known)
	}
}

// asTextAgain leaves binary a constant piece that splits a character. One that depends on a row is text, so it must not.
func asTextAgain(ctx *sql.Context, piece sql.Expression) (sql.Expression, error) {
	text := types.CreateLongText(ctx.GetCollation())
	if !isBytes(piece.Type(ctx)) {
		return piece, nil
	} else if !isLiteral(piece) {
		return ranked(wrap("whole characters", piece, text, func(ctx *sql.Context, value any) (any, error) {
			spelled, err := sqlvalue.StringOf(ctx, value)
			if err == nil && !utf8.ValidString(spelled) {
				err = errAmbiguousBlob
			}
			return spelled, err
		}), constantCoercibility), nil
	}
	value, err := piece.Eval(ctx, nil)
	if bytes, ok := value.([]byte); ok && utf8.Valid(bytes) {
		return expression.NewLiteral(string(bytes), text), err
	}
	return piece, err
}
