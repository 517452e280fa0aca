package gateway

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
)

func readsAsUTF8(characterSet string) bool {
	return strings.HasPrefix(strings.ToLower(characterSet), "utf8") || strings.EqualFold(characterSet, "binary")
}

// checkEncoding refuses what would need converting, since every statement and parameter is read as UTF-8.
// A client that declares UTF-8 may still put any bytes in a binary string.
func checkEncoding(ctx *sql.Context, text string) error {
	declared, err := ctx.GetSessionVariable(ctx, "character_set_client")
	if name := fmt.Sprint(declared); err == nil && !readsAsUTF8(name) && strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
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
