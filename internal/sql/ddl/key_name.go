package ddl

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// restoreKeyNames names the index of CONSTRAINT c UNIQUE KEY k, as MySQL does, k. The engine's parser keeps only c.
func restoreKeyNames(ctx *sql.Context, spec *ast.TableSpec) {
	tokens := ast.NewStringTokenizer(ctx.Query())
	if sql.LoadSqlMode(ctx).AnsiQuotes() {
		tokens = ast.NewStringTokenizerForAnsiQuotes(ctx.Query())
	}
	var kinds []int
	var words []string
	for kind, word := tokens.Scan(); kind != 0 && kind != ast.LEX_ERROR; kind, word = tokens.Scan() {
		if kind != ast.COMMENT && kind != ast.KEY && kind != ast.INDEX {
			kinds, words = append(kinds, kind), append(words, string(word))
		}
	}
	left := spec.Indexes
	for i := 0; i+3 < len(kinds); i++ {
		if kinds[i] != ast.CONSTRAINT || kinds[i+2] != ast.UNIQUE || kinds[i+3] == '(' || kinds[i+3] == ast.USING {
			continue
		}
		if at := slices.IndexFunc(left, func(d *ast.IndexDefinition) bool { return d.Info.Unique && d.Info.Name.String() == words[i+1] }); at >= 0 {
			left[at].Info.Name, left = ast.NewColIdent(words[i+3]), left[at+1:]
		}
	}
}
