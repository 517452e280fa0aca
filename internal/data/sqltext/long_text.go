package sqltext

import "github.com/dolthub/vitess/go/vt/sqlparser"

// About so many bytes go to parse and plan a token. The rows of VALUES need no planning.
const listedTokenBytes, tokenBytes = 120, 384

// TreeSize is about the memory that a text's first statement takes once it is planned, beside its strings.
func TreeSize(text string, options sqlparser.ParserOptions) (bytes int64) {
	each := int64(tokenBytes)
	for t := range StatementTokens(text, options) {
		if bytes += each; t.Is("values") {
			each = listedTokenBytes
		} else if t.Is("select") {
			each = tokenBytes
		}
	}
	return bytes
}

// MostTreeSize bounds TreeSize by a text's length.
func MostTreeSize(text string) int64 { return int64(len(text)) * tokenBytes }

// CutRows divides an INSERT of constants, as a dump has it, into what comes before the rows, and each row. Any other text has no rows.
func CutRows(text string, options sqlparser.ParserOptions) (head string, rows []string) {
	var previous Token
	start := 0 // of the open row
	for t := range Tokens(text, options) {
		switch {
		case t.Kind == CommentToken:
			continue
		case previous.Text == "" && !t.isAny("insert replace"), t.Is("select"), previous.Text == ";":
			return "", nil
		case head == "":
			if t.Is("values") {
				head = text[:t.At+len(t.Text)]
			}
		case start > 0 && t.Text == ")":
			rows, start = append(rows, text[start:t.At+1]), 0
		case start > 0 && t.Text != "(":
		case start == 0 && t.Text == "(" && previous.Text != ")":
			start = t.At
		case previous.Text != ")" || t.Text != "," && t.Text != ";":
			return "", nil
		}
		previous = t
	}
	if previous.Text != ")" && previous.Text != ";" || start > 0 {
		return "", nil
	}
	return head, rows
}
