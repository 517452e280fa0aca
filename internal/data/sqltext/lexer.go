// Package sqltext reads a statement as tokens, before any parser sees it. It respells what the parser would
// misread, and masks the values that a log must not have.
package sqltext

import (
	"iter"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

type tokenKind int

const (
	markToken    tokenKind = iota // one byte of punctuation
	WordToken                     // a keyword, a bare name, a number or a variable
	StringToken                   // with its quotes
	NameToken                     // a quoted name
	CommentToken                  // one that no server runs, or that this one must not
)

type Token struct {
	Kind tokenKind
	Text string
	At   int
}

func (t Token) Is(word string) bool {
	return len(t.Text) == len(word) && t.Kind == WordToken && strings.EqualFold(t.Text, word)
}

// newestVersion is the last of MySQL 8.4, as a comment such as /*!80016 … */ spells it.
const newestVersion = "80499"

// Tokens splits a text as MySQL does. The engine's tokenizer finds more comments than that, and recurses on some input.
// What is inside a /*! comment that runs counts as plain text, and its ends as space.
func Tokens(text string, options sqlparser.ParserOptions) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for at, end := 0, len(text); at < len(text); {
			if at == end {
				at, end = at+len("*/"), len(text)
				continue
			} else if text[at] <= ' ' {
				at++
				continue
			}
			if opening, closing := runningComment(text[at:end], options); opening > 0 {
				at, end = at+opening, at+closing
				continue
			}
			kind, size := nextToken(text[at:end], options)
			if text[at] == '@' && at > 0 && (isWordByte(text[at-1]) || strings.IndexByte("'\"`", text[at-1]) >= 0) {
				kind, size = markToken, 1 // of user@host
			}
			if !yield(Token{kind, text[at : at+size], at}) {
				return
			}
			at += size
		}
	}
}

// runningComment returns where the statement's text starts and ends in a /*! comment, or 0 if that is not to be run.
// A */ in quotes does not end it.
func runningComment(text string, options sqlparser.ParserOptions) (start, end int) {
	if !strings.HasPrefix(text, "/*!") {
		return 0, 0
	}
	version := text[3 : len(text)-len(strings.TrimLeft(text[3:], "0123456789"))]
	if !strings.Contains(text[3:], "*/") || version != "" && (len(version) != 5 || version > newestVersion) {
		return 0, 0
	}
	start = 3 + len(version)
	for end = start; end < len(text) && !strings.HasPrefix(text[end:], "*/"); {
		_, size := nextToken(text[end:], options)
		end += size
	}
	return start, end
}

func nextToken(text string, options sqlparser.ParserOptions) (kind tokenKind, size int) {
	upTo := func(from int, closing string) int {
		if at := strings.Index(text[from:], closing); at >= 0 {
			return from + at + len(closing)
		}
		return len(text)
	}
	switch first := text[0]; {
	case first == '`' || first == '"' && options.AnsiQuotes:
		return NameToken, quotedSize(text, false)
	case first == '\'' || first == '"':
		return StringToken, quotedSize(text, true)
	case first == '@' || isWordByte(first):
		system := strings.HasPrefix(text, "@@") // the engine takes dots and quotes into its name
		for size = 1; size < len(text) && (isWordByte(text[size]) || system && (size == 1 || strings.IndexByte(".'\"`", text[size]) >= 0)); {
			size++
		}
		if first == '@' && strings.HasPrefix(text[size:], "`") {
			size = upTo(size+1, "`")
		}
		return WordToken, size
	case first == '#' || strings.HasPrefix(text, "--") && (len(text) == 2 || text[2] <= ' '):
		return CommentToken, upTo(1, "\n")
	case strings.HasPrefix(text, "/*"):
		return CommentToken, upTo(2, "*/")
	default:
		return markToken, 1
	}
}

func isWordByte(b byte) bool {
	return 'a' <= b|0x20 && b|0x20 <= 'z' || '0' <= b && b <= '9' || b == '_' || b == '$' || b >= 0x80
}

func quotedSize(text string, escapes bool) int {
	for at := 1; at < len(text); at++ {
		if text[at] == '\\' && escapes || text[at] == text[0] && at+1 < len(text) && text[at+1] == text[0] {
			at++
		} else if text[at] == text[0] {
			return at + 1
		}
	}
	return len(text)
}

// StatementTokens are those of a text's first statement, with its semicolon. A stored program has more, so it takes the whole text.
func StatementTokens(text string, options sqlparser.ParserOptions) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		var started, defines, program bool
		for t := range Tokens(text, options) {
			if !started && t.Kind != CommentToken && t.Text != ";" {
				started, defines = true, t.Is("create") || t.Is("alter")
			}
			defines = defines && !t.Is("table") && !t.Is("view")
			program = program || defines && (t.Is("procedure") || t.Is("trigger") || t.Is("event"))
			if !yield(t) || t.Text == ";" && started && !program {
				return
			}
		}
	}
}

// CutHints finds the ALGORITHM and LOCK clauses that close a CREATE INDEX or DROP INDEX, which the engine's grammar lacks.
// It returns the statement without them and where it ends, or 0 if a text's first statement has none.
func CutHints(text string, options sqlparser.ParserOptions) (plain string, end int) {
	var all []Token
	end = len(text)
	for t := range StatementTokens(text, options) {
		switch {
		case t.Text == ";":
			end = t.At + 1
		case t.Kind == CommentToken:
		case len(all) == 0 && !t.Is("create") && !t.Is("drop"), len(all) == 1 && !t.Is("index") && !t.Is("unique"):
			return "", 0
		default:
			all = append(all, t)
		}
	}
	kept := len(all)
	for kept > 3 && all[kept-1].isAny("default instant inplace copy none shared exclusive") {
		name := kept - 2
		if all[name].Text == "=" {
			name--
		}
		if !all[name].isAny("algorithm lock") {
			break
		} else if kept = name; all[kept-1].Text == "," {
			kept--
		}
	}
	if kept == len(all) {
		return "", 0
	}
	blanked := []byte(text[:end]) // so that a /*! comment around them keeps its ends
	for _, t := range all[kept:] {
		copy(blanked[t.At:], strings.Repeat(" ", len(t.Text)))
	}
	return string(blanked), end
}

func (t Token) isAny(words string) bool {
	for word := range strings.FieldsSeq(words) {
		if t.Is(word) {
			return true
		}
	}
	return false
}
