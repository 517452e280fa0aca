package sqlexpr

import "github.com/dolthub/vitess/go/vt/sqlparser"

// About so many bytes go to parse and plan a token. The rows of VALUES need no planning.
const listedTokenBytes, tokenBytes = 120, 384

// TreeSize is about the memory that a text's first statement takes once it is planned, beside its strings.
func TreeSize(text string, options sqlparser.ParserOptions) (bytes int64) {
	each := int64(tokenBytes)
	for t := range statementTokens(text, options) {
		if bytes += each; t.is("values") {
			each = listedTokenBytes
		} else if t.is("select") {
			each = tokenBytes
		}
	}
	return bytes
}

// MostTreeSize bounds TreeSize by a text's length.
func MostTreeSize(text string) int64 { return int64(len(text)) * tokenBytes }

// CutRows divides an INSERT of constants, as a dump has it, into what comes before the rows, and each row. Any other text has no rows.
func CutRows(text string, options sqlparser.ParserOptions) (head string, rows []string) {
	var previous token
	start := 0 // of the open row
	for t := range tokensOf(text, options) {
		switch {
		case t.kind == commentToken:
			continue
		case previous.text == "" && !t.isAny("insert replace"), t.is("select"), previous.text == ";":
			return "", nil
		case head == "":
			if t.is("values") {
				head = text[:t.at+len(t.text)]
			}
		case start > 0 && t.text == ")":
			rows, start = append(rows, text[start:t.at+1]), 0
		case start > 0 && t.text != "(":
		case start == 0 && t.text == "(" && previous.text != ")":
			start = t.at
		case previous.text != ")" || t.text != "," && t.text != ";":
			return "", nil
		}
		previous = t
	}
	if previous.text != ")" && previous.text != ";" || start > 0 {
		return "", nil
	}
	return head, rows
}
