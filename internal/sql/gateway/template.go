package gateway

import (
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltext"
)

// template is a statement's text around some of its constants. Any text that matches it has the same tree but for those.
type template []string

// templateOf cuts out the constants that follow an equals sign. It returns nil unless they are just the given ones.
func templateOf(text string, options sqlparser.ParserOptions, constants []*sqlparser.SQLVal) (t template) {
	var last sqltext.Token
	from := 0
	for token := range sqltext.Tokens(text, options) {
		if value, length := leadingConstant(text[token.At:]); length > 0 && last.Text == "=" {
			if len(t) == len(constants) || string(value.Raw()) != string(constants[len(t)].Val) {
				return nil
			}
			t, from = append(t, text[from:token.At]), token.At+length
		}
		last = token
	}
	if len(t) != len(constants) || strings.Contains(text, "/*!") {
		return nil
	}
	return append(t, text[from:])
}

// match returns the constants of a text, if all the rest is the template's.
func (t template) match(text string) (values []sqltypes.Value, ok bool) {
	for _, piece := range t[:len(t)-1] {
		if text, ok = strings.CutPrefix(text, piece); !ok {
			return nil, false
		}
		value, length := leadingConstant(text)
		if length == 0 {
			return nil, false
		}
		values, text = append(values, value), text[length:]
	}
	return values, text == t[len(t)-1]
}

// leadingConstant reads digits, or a string that has no escape under any sql_mode. A space or the end must follow.
func leadingConstant(text string) (value sqltypes.Value, length int) {
	if rest, quoted := strings.CutPrefix(text, "'"); quoted {
		end := strings.IndexAny(rest, `'\`)
		if end < 0 || rest[end] != '\'' {
			return value, 0
		}
		value, length = sqltypes.NewVarChar(rest[:end]), end+len("''")
	} else {
		length = len(text) - len(strings.TrimLeft(text, "0123456789"))
		value = sqltypes.MakeTrusted(sqltypes.Int64, []byte(text[:length]))
	}
	if length < len(text) && strings.IndexByte(" \t\r\n;)", text[length]) < 0 {
		return value, 0
	}
	return value, length
}
