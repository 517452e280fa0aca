package sqltext

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

var wildcards = strings.NewReplacer(`\\`, `\\`, `\%`, `\\%`, `\_`, `\\_`)

// Respell makes the engine's tokenizer read a text's first statement as MySQL's does. It may be repeated.
// It refuses a statement that may nest so deeply that parsing it would overflow the stack.
func Respell(text string, options sqlparser.ParserOptions) (string, error) {
	text, err := unwrapComments(text, options)
	if err != nil {
		return "", err
	}
	var respelled strings.Builder
	copied, chains := 0, chains{{}}
	replace := func(t Token, with string) {
		respelled.WriteString(text[copied:t.At])
		respelled.WriteString(with)
		copied = t.At + len(t.Text)
	}
	var beforeLast, last Token
	var namesAccounts bool // in which @'host' is no variable
	for t := range StatementTokens(text, options) {
		if t.Kind != CommentToken {
			namesAccounts = namesAccounts || last.Text == "" && t.isAny("create alter drop rename grant revoke show") || last.Is("set") && t.isAny("password role default")
		}
		switch {
		case last.Is("@") && t.At == last.At+1 && (t.Kind == StringToken || t.Kind == NameToken) && !namesAccounts:
			name, closed := strings.CutSuffix(t.Text[1:], t.Text[:1])
			if strings.ContainsAny(name, "\\`"+t.Text[:1]) {
				return "", fault.NotSupported("a quote or a backslash in the name of a variable")
			} else if closed {
				replace(t, "`"+name+"`") // it would take @'a' for a variable without a name, and an alias
			}
		case t.Is("timestamp") && last.Is("of") && beforeLast.Is("as"):
			replace(t, " ") // it would take the word only before a string
		case t.Is("n") && strings.HasPrefix(text[t.At+1:], "'") && last.Text != "." && last.Text != "@":
			replace(t, " _utf8mb3 ") // it would take N'a' for a column and an alias
		case t.Kind == StringToken && (strings.Contains(t.Text, `\%`) || strings.Contains(t.Text, `\_`)):
			replace(t, wildcards.Replace(t.Text)) // it would drop the backslash, so that LIKE 'a\%' would match 'ab'
		case t.Kind == WordToken && len(t.Text) > 2 && t.Text[:2] == "0b" && strings.Trim(t.Text[2:], "01") == "" && last.Text != "." && last.Text != "@":
			replace(t, "b'"+t.Text[2:]+"'") // it would take it for a name
		case t.Kind == CommentToken && (strings.HasPrefix(t.Text, "/*!") || strings.HasPrefix(t.Text, "/*M!")):
			replace(t, "/* "+t.Text[3:]) // it would run what is for MariaDB or a later version
		case (t.Text == "-" || t.Text == "/") && strings.HasPrefix(text[t.At+1:], t.Text):
			replace(t, t.Text+" ") // it would take 1--2 and 1//2 for comments, and drop the rest of the line
		}
		if len(text) > longestChain && chains.add(t) > longestChain {
			return "", ErrTooDeep
		}
		if t.Kind != CommentToken && t.Text != ";" {
			beforeLast, last = last, t
		}
	}
	if copied == 0 {
		return text, nil
	}
	return respelled.String() + text[copied:], nil
}

// unwrapComments blanks the ends of the first statement's /*! comments if one holds a */, at which the engine would end it.
func unwrapComments(text string, options sqlparser.ParserOptions) (string, error) {
	if !strings.Contains(text, "/*!") {
		return text, nil
	}
	var gaps [][2]int // between tokens, with such ends
	var inside, misread bool
	pass := func(from, to int) {
		if opening, closing := strings.LastIndex(text[from:to], "/*!"), strings.LastIndex(text[from:to], "*/"); opening != closing {
			gaps, inside = append(gaps, [2]int{from, to}), opening > closing
		}
	}
	var last Token
	for t := range StatementTokens(text, options) {
		pass(last.At+len(last.Text), t.At)
		last, misread = t, misread || inside && strings.Contains(t.Text, "*/")
	}
	if !misread {
		return text, nil
	} else if last.Text != ";" {
		pass(last.At+len(last.Text), len(text))
	}
	if inside {
		return "", fault.New(fault.BadInput, "syntax error: a /*! comment has no end").WithCode(1064)
	}
	blanked := []byte(text)
	for _, gap := range gaps {
		for at := gap[0]; at < gap[1]; at++ {
			blanked[at] = min(blanked[at], ' ') // a line's end may close a comment
		}
	}
	return string(blanked), nil
}

// ErrTooDeep refuses a statement that is past longestChain or deepestTree.
var ErrTooDeep = fault.New(fault.BadInput, "The statement has too long a chain of operators or UNIONs").WithCode(1436)

const (
	// longestChain bounds the tokens on any path through a statement, and so the depth of the tree that the parser walks.
	longestChain = 200_000
	// DeepestTree bounds that tree once its ANDs and ORs are balanced. Planning takes time by the square of it.
	DeepestTree = 10_000
)

// chain counts the tokens that may be above one another inside one pair of parentheses, or one CASE.
type chain struct {
	isCase bool
	// outside is the count of the chains around it, and lasting that of the tokens that span its commas.
	outside, lasting int
	// own and inner are the present item's tokens and its longest group. longest is the longest item so far.
	own, inner, longest int
}

// chains are those that are open.
type chains []chain

// add returns the length of the longest path through a token.
func (all *chains) add(t Token) int {
	c := &(*all)[len(*all)-1]
	switch {
	case t.Kind == CommentToken:
	case t.Text == "(" || t.Is("case"):
		*all = append(*all, chain{isCase: t.Text != "(", outside: c.outside + c.lasting + c.own + 1})
		c = &(*all)[len(*all)-1]
	case len(*all) > 1 && (t.Text == ")" || c.isCase && t.Is("end")):
		length := c.lasting + c.longest + 1
		*all = (*all)[:len(*all)-1]
		c = &(*all)[len(*all)-1]
		c.inner = max(c.inner, length)
	case t.Text == "," || t.Text == ";" || c.isCase && t.Is("when"):
		c.own, c.inner = 0, 0
	case t.Kind == WordToken && t.Text[0] > '9' && (t.isAny("union intersect except begin do loop repeat") || t.Is("then") && !c.isCase):
		c.lasting++
	case t.Kind != WordToken || t.Text[0] > '9':
		c.own++
	}
	c.longest = max(c.longest, c.own+c.inner)
	return c.outside + c.lasting + c.longest
}
