package sqlexpr

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

var afterPoint = regexp.MustCompile(`\.(\d*)`)

// castTypedLiterals spells DATE '2026-01-31' and its like as CASTs, in a text's first statement. The engine's parser would take them for text.
func castTypedLiterals(text string, options sqlparser.ParserOptions) (string, error) {
	var cast strings.Builder
	var before, keyword sqltext.Token
	copied := 0
	for t := range sqltext.StatementTokens(text, options) {
		if t.Kind == sqltext.CommentToken {
			continue
		}
		if t.Kind == sqltext.StringToken && len(t.Text) > 1 && before.Text != "." && (keyword.Is("date") || keyword.Is("time") || keyword.Is("timestamp")) {
			typ, err := literalType(keyword, t.Text[1:len(t.Text)-1])
			if err != nil {
				return "", err
			}
			between := strings.TrimLeft(text[keyword.At+len(keyword.Text):t.At], " ")
			cast.WriteString(text[copied:keyword.At] + "(CAST(" + between + t.Text + " AS " + typ + "))")
			copied = t.At + len(t.Text)
		}
		before, keyword = keyword, t
	}
	if copied == 0 {
		return text, nil
	}
	return cast.String() + text[copied:], nil
}

// literalType returns the type to cast to, and refuses a value of which a CAST would lose a part, or make NULL.
func literalType(keyword sqltext.Token, value string) (typ string, _ error) {
	var fraction string
	var valid bool
	if value = strings.TrimSpace(value); keyword.Is("time") {
		d, clean, ok := sqlvalue.ParseDuration(value)
		typ, valid = "TIME", ok && clean && d.Abs() <= sqlvalue.LongestTime
		_, fraction, _ = strings.Cut(value, ".")
	} else {
		written, ok := sqlvalue.ReadClock(value)
		_, known := timezone.Offset(written.Offset)
		valid = ok && written.Rest == "" && !strings.HasSuffix(value, "Z") && (written.Offset == "" || known) && written.Timed != keyword.Is("date")
		if typ, fraction = "DATETIME", written.Fraction; keyword.Is("date") {
			typ, fraction = "DATE", ""
		}
	}
	if !valid {
		return "", fault.New(fault.BadInput, "Incorrect %s value: '%.128s'", typ, value).WithCode(ErrWrongValue)
	} else if fraction != "" {
		typ = fmt.Sprintf("%s(%d)", typ, min(len(fraction), sqlvalue.MicroDigits))
	}
	return typ, nil
}
