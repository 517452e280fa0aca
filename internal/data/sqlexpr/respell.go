package sqlexpr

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
	replace := func(t token, with string) {
		respelled.WriteString(text[copied:t.at])
		respelled.WriteString(with)
		copied = t.at + len(t.text)
	}
	var beforeLast, last token
	var namesAccounts bool // in which @'host' is no variable
	for t := range statementTokens(text, options) {
		if t.kind != commentToken {
			namesAccounts = namesAccounts || last.text == "" && t.isAny("create alter drop rename grant revoke show") || last.is("set") && t.isAny("password role default")
		}
		switch {
		case last.is("@") && t.at == last.at+1 && (t.kind == stringToken || t.kind == nameToken) && !namesAccounts:
			name, closed := strings.CutSuffix(t.text[1:], t.text[:1])
			if strings.ContainsAny(name, "\\`"+t.text[:1]) {
				return "", fault.NotSupported("a quote or a backslash in the name of a variable")
			} else if closed {
				replace(t, "`"+name+"`") // it would take @'a' for a variable without a name, and an alias
			}
		case t.is("timestamp") && last.is("of") && beforeLast.is("as"):
			replace(t, " ") // it would take the word only before a string
		case t.is("n") && strings.HasPrefix(text[t.at+1:], "'") && last.text != "." && last.text != "@":
			replace(t, " _utf8mb3 ") // it would take N'a' for a column and an alias
		case t.kind == stringToken && (strings.Contains(t.text, `\%`) || strings.Contains(t.text, `\_`)):
			replace(t, wildcards.Replace(t.text)) // it would drop the backslash, so that LIKE 'a\%' would match 'ab'
		case t.kind == wordToken && len(t.text) > 2 && t.text[:2] == "0b" && strings.Trim(t.text[2:], "01") == "" && last.text != "." && last.text != "@":
			replace(t, "b'"+t.text[2:]+"'") // it would take it for a name
		case t.kind == commentToken && (strings.HasPrefix(t.text, "/*!") || strings.HasPrefix(t.text, "/*M!")):
			replace(t, "/* "+t.text[3:]) // it would run what is for MariaDB or a later version
		case (t.text == "-" || t.text == "/") && strings.HasPrefix(text[t.at+1:], t.text):
			replace(t, t.text+" ") // it would take 1--2 and 1//2 for comments, and drop the rest of the line
		}
		if len(text) > longestChain && chains.add(t) > longestChain {
			return "", ErrTooDeep
		}
		if t.kind != commentToken && t.text != ";" {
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
	var last token
	for t := range statementTokens(text, options) {
		pass(last.at+len(last.text), t.at)
		last, misread = t, misread || inside && strings.Contains(t.text, "*/")
	}
	if !misread {
		return text, nil
	} else if last.text != ";" {
		pass(last.at+len(last.text), len(text))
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
	// deepestTree bounds that tree once its ANDs and ORs are balanced. Planning takes time by the square of it.
	deepestTree = 10_000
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
func (all *chains) add(t token) int {
	c := &(*all)[len(*all)-1]
	switch {
	case t.kind == commentToken:
	case t.text == "(" || t.is("case"):
		*all = append(*all, chain{isCase: t.text != "(", outside: c.outside + c.lasting + c.own + 1})
		c = &(*all)[len(*all)-1]
	case len(*all) > 1 && (t.text == ")" || c.isCase && t.is("end")):
		length := c.lasting + c.longest + 1
		*all = (*all)[:len(*all)-1]
		c = &(*all)[len(*all)-1]
		c.inner = max(c.inner, length)
	case t.text == "," || t.text == ";" || c.isCase && t.is("when"):
		c.own, c.inner = 0, 0
	case t.kind == wordToken && t.text[0] > '9' && (t.isAny("union intersect except begin do loop repeat") || t.is("then") && !c.isCase):
		c.lasting++
	case t.kind != wordToken || t.text[0] > '9':
		c.own++
	}
	c.longest = max(c.longest, c.own+c.inner)
	return c.outside + c.lasting + c.longest
}
