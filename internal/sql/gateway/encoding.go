package gateway

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/base/fault"
)

func readsAsUTF8(characterSet string) bool {
	return strings.HasPrefix(strings.ToLower(characterSet), "utf8") || strings.EqualFold(characterSet, "binary")
}

// checkEncoding refuses what would need converting, since every statement and parameter is read as UTF-8.
// A client that declares UTF-8 may still put any bytes in a binary string.
func checkEncoding(ctx *sql.Context, text string) error {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return nil
	}
	declared, err := ctx.GetSessionVariable(ctx, "character_set_client")
	if name := fmt.Sprint(declared); err == nil && !readsAsUTF8(name) {
		return fault.NotSupported("text other than ASCII in %s (connect with utf8mb4)", name)
	}
	return err
}

// limitResults has ASCII stand for a character set that the engine cannot write, and would panic on.
func limitResults(ctx *sql.Context) error {
	if set := ctx.GetCharacterSetResults(); set == sql.CharacterSet_Unspecified || set.Encoder() != nil {
		return nil
	}
	return ctx.SetSessionVariable(ctx, "character_set_results", sql.CharacterSet_ascii.Name())
}

// resultsInUTF8 keeps the engine from converting text: it leaves out JSON, and may panic on what it cannot spell.
type resultsInUTF8 struct{ sql.Session }

func (resultsInUTF8) GetCharacterSetResults() sql.CharacterSetID { return sql.CharacterSet_utf8mb4 }

// printRow spells a row's values in the character set of the session's results.
func printRow(ctx *sql.Context, schema sql.Schema, row sql.Row) ([]sqltypes.Value, error) {
	set := ctx.GetCharacterSetResults()
	if set == sql.CharacterSet_utf8mb4 || set == sql.CharacterSet_Unspecified || set == sql.CharacterSet_binary {
		return server.RowToSQL(ctx, schema, row, nil, nil)
	}
	inUTF8 := *ctx
	inUTF8.Session = resultsInUTF8{ctx.Session}
	values, err := server.RowToSQL(&inUTF8, schema, row, nil, nil)
	for i, value := range values {
		if typ := value.Type(); value.IsText() || typ == sqltypes.Enum || typ == sqltypes.Set || typ == sqltypes.TypeJSON && !readsAsUTF8(set.Name()) {
			// The encoder looks past the end of a character that it lacks.
			text, ok := set.Encoder().Encode(append(make([]byte, 0, value.Len()+utf8.UTFMax), value.Raw()...))
			if !ok { // MySQL's ? in its place would be stored by a dump
				return nil, fault.NotSupported("a result that %s cannot spell (connect with utf8mb4)", set.Name())
			}
			values[i] = sqltypes.MakeTrusted(typ, text)
		}
	}
	return values, err
}
