package sqltree

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqlvalue"
)

// VetProtection refuses the options of a table or a database that promise to protect its data.
// It reads the text, since the parser drops them from ALTER TABLE.
func VetProtection(text string, options sqlparser.ParserOptions) error {
	var option sqltext.Token
	depth := 0
	for t := range sqltext.Tokens(text, options) {
		switch {
		case t.Kind == sqltext.CommentToken || t.Text == "=":
			continue
		case t.Text == "(":
			depth++
		case t.Text == ")":
			depth--
		case depth == 0 && promisesProtection(option, t):
			return fault.NotSupported("the option %s (rows are stored unencrypted: encrypt the disks)", strings.ToUpper(option.Text))
		}
		option = t
	}
	return nil
}

func promisesProtection(option, value sqltext.Token) bool {
	switch {
	case option.Is("encryption"): // dumps say ENCRYPTION='N'
		return value.Kind == sqltext.StringToken && strings.Trim(value.Text, `'"Nn`) != ""
	case option.Is("encrypted"):
		return value.Is("yes")
	case option.Is("encryption_key_id"):
		return sqlvalue.WholeNumeral.MatchString(value.Text)
	default:
		return option.Is("password") && value.Kind == sqltext.StringToken
	}
}
