package sqlexpr

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// vetProtection refuses the options of a table or a database that promise to protect its data.
// It reads the text, since the parser drops them from ALTER TABLE.
func vetProtection(text string, options sqlparser.ParserOptions) error {
	var option token
	depth := 0
	for t := range tokensOf(text, options) {
		switch {
		case t.kind == commentToken || t.text == "=":
			continue
		case t.text == "(":
			depth++
		case t.text == ")":
			depth--
		case depth == 0 && promisesProtection(option, t):
			return fault.NotSupported("the option %s (rows are stored unencrypted: encrypt the disks)", strings.ToUpper(option.text))
		}
		option = t
	}
	return nil
}

func promisesProtection(option, value token) bool {
	switch {
	case option.is("encryption"): // dumps say ENCRYPTION='N'
		return value.kind == stringToken && strings.Trim(value.text, `'"Nn`) != ""
	case option.is("encrypted"):
		return value.is("yes")
	case option.is("encryption_key_id"):
		return wholeNumeral.MatchString(value.text)
	default:
		return option.is("password") && value.kind == stringToken
	}
}
