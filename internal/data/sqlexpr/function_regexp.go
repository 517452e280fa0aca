package sqlexpr

import (
	"cmp"
	"context"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

func regexpFunctions() map[string]builtin {
	return map[string]builtin{
		"regexp_like": {takes: takes{asText}, gives: anInteger, body: func(a *arguments) any {
			return a.search(2, a.text(0), 0, 1, func(string, []int) any { return 1 }, 0)
		}},
		"regexp_instr": {takes: takes{asText, asText, asInteger, asInteger, asInteger, asText}, gives: anInteger, body: func(a *arguments) any {
			return a.searchFrom(5, true, func(text string, match []int) any {
				return a.integerOr(2, 1) + a.unitsOf(0).count(text[:match[sqlvalue.Truth(a.integerOr(4, 0) != 0)]])
			}, 0)
		}},
		"regexp_substr": {takes: takes{asText, asText, asInteger, asInteger, asText}, gives: stringOfArgs(0), body: func(a *arguments) any {
			return a.searchFrom(4, false, func(text string, match []int) any { return text[match[0]:match[1]] }, nil)
		}},
		"regexp_replace": {takes: takes{asText, asText, asText, asInteger, asInteger, asText}, gives: stringOfArgs(0), body: regexpReplace},
	}
}

var (
	patternToken = regexp.MustCompile(`(?s)\\.|\[:\w+:\]|[\[\]]`)
	// classes are those that Go's patterns keep to ASCII, and MySQL's do not.
	classes = map[string]string{
		`\w`: `\pL\pM\p{Nd}\p{Pc}`, `\d`: `\p{Nd}`, `\s`: `\t-\r\pZ`,
		`[:alpha:]`: `\pL`, `[:alnum:]`: `\pL\p{Nd}`, `[:digit:]`: `\p{Nd}`, `[:space:]`: `\t-\r\pZ`, `[:upper:]`: `\p{Lu}`, `[:lower:]`: `\p{Ll}`, `[:punct:]`: `\pP`,
	}
)

func withUnicodeClasses(pattern string) string {
	inSet := false
	return patternToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch class := classes[strings.ToLower(token)]; {
		case token == "[" || token == "]":
			inSet = token == "["
		case class == "":
		case inSet && classes[token] != "":
			return class
		case classes[token] != "":
			return "[" + class + "]"
		case !inSet:
			return "[^" + class + "]"
		}
		return token
	})
}

// lineEnds are the characters that end a line to MySQL's patterns. Go's know only the first.
const lineEnds = "\n\r\v\f\u0085\u2028\u2029"

var lineToken = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\.|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|\(\?[a-z-]*[ms]|[.^$]`)

// withLineEnds has the pattern treat line ends as MySQL does, where $ also matches before the text's last one.
func (a *arguments) withLineEnds(flags map[rune]string) (_ string, err error) {
	text, pattern := a.text(0), a.text(1)
	if !strings.ContainsAny(text, lineEnds) {
		return pattern, nil
	}
	last, _ := utf8.DecodeLastRuneInString(text)
	others, multiline := strings.ContainsAny(text, lineEnds[1:]), flags['m'] != ""
	changed := lineToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch before := token == "$" && !multiline && strings.ContainsRune(lineEnds, last); {
		case token == "." && flags['n'] == "" && others:
			return "[^" + lineEnds + "]"
		case before && a.call.name == "regexp_like" && strings.HasSuffix(strings.TrimRight(pattern, ")"), "$"): // where the match ends does not show
			return "(?:\r\n|[" + lineEnds + "])?$"
		case before || others && (multiline && (token == "^" || token == "$") || token[0] == '('):
			err = fault.NotSupported("%s in this regular expression, on text with such line ends,", token)
		}
		return token
	})
	return changed, err
}

// matcher has a pattern in two forms. The second skips a character first, which ^ and \b look back at.
type matcher struct {
	source      string
	first, next *regexp.Regexp
}

// matcher compiles the second argument, under the flags in another if the call has that one.
func (a *arguments) matcher(flagsAt int) (*matcher, error) {
	flags := map[rune]string{}
	if strings.HasSuffix(stringType(a.ctx, a.call.args[:2]).(sql.StringType).Collation().Name(), "_ci") {
		flags['i'] = "i"
	}
	if a.has(flagsAt) {
		for _, flag := range a.text(flagsAt) {
			if !strings.ContainsRune("cimnu", flag) {
				return nil, sql.ErrInvalidArgument.New(a.call.name)
			} else if flags[flag] = strings.Replace(string(flag), "n", "s", 1); flag == 'c' {
				delete(flags, 'i')
			}
		}
	}
	pattern, err := a.withLineEnds(flags)
	if err != nil {
		return nil, err
	}
	source := "((?" + flags['i'] + flags['m'] + flags['n'] + ":" + pattern + "))"
	if strings.Contains(source, `\b`) && utf8.RuneCountInString(a.text(0)) != len(a.text(0)) {
		return nil, fault.NotSupported(`\b in a regular expression, on text that is not ASCII,`)
	} else if last, ok := a.call.memo.Load().(*matcher); ok && last.source == source {
		return last, nil
	} else if a.text(1) == "" {
		return nil, fault.New(fault.BadInput, "Illegal argument to a regular expression.").WithCode(3685)
	}
	size, err := patternBytes(source)
	if err == nil {
		err = a.call.announce(a.ctx, size)
	}
	if err != nil {
		return nil, err
	}
	_, alone := regexp.Compile(a.text(1))
	first, err := regexp.Compile(withUnicodeClasses(source))
	next, nextErr := regexp.Compile(`\A(?s:..*?)` + withUnicodeClasses(source))
	if err = cmp.Or(alone, err, nextErr); err != nil {
		return nil, fault.NotSupported("this regular expression (%.200s)", err.Error())
	}
	m := &matcher{source, first, next}
	a.call.memo.Store(m)
	return m, nil
}

// killable ends its text when a statement is killed. Some patterns take long on a long text.
type killable struct {
	*strings.Reader
	ctx context.Context //nolint:containedctx // ReadRune takes none
}

func (k killable) ReadRune() (rune, int, error) {
	if err := k.ctx.Err(); err != nil {
		return 0, 0, err
	}
	return k.Reader.ReadRune()
}

// each passes the matches from an offset on in turn, as the offsets of the whole and of each group, until yield returns false.
func (m *matcher) each(ctx context.Context, text string, from int, yield func(match []int) bool) error {
	re := m.first
	if _, size := utf8.DecodeLastRuneInString(text[:from]); size > 0 {
		re, from = m.next, from-size
	}
	for ; ; re = m.next {
		match := re.FindReaderSubmatchIndex(killable{strings.NewReader(text[from:]), ctx})
		if match == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		match = match[2:]
		for i := range match {
			if match[i] >= 0 {
				match[i] += from
			}
		}
		if !yield(match) {
			return nil
		}
		if from = match[1]; match[0] < match[1] {
			_, size := utf8.DecodeLastRuneInString(text[:from])
			from -= size
		}
	}
}

// search returns what found makes of one of the matches, and missing if there are too few.
func (a *arguments) search(flagsAt int, text string, from, occurrence int, found func(text string, match []int) any, missing any) any {
	m, err := a.matcher(flagsAt)
	if err == nil {
		err = m.each(a.ctx, text, from, func(match []int) bool {
			if occurrence--; occurrence <= 0 {
				missing = found(text, match)
			}
			return occurrence > 0
		})
	}
	if err != nil {
		return err
	}
	return missing
}

// searchFrom is search with the position and the occurrence that the third and fourth arguments give. With cuts, the text starts there, also to ^.
func (a *arguments) searchFrom(flagsAt int, cuts bool, found func(string, []int) any, missing any) any {
	rest, err := a.searched(2)
	if err != nil {
		return err
	}
	text := a.text(0)
	if cuts {
		text = rest
	}
	return a.search(flagsAt, text, len(text)-len(rest), a.integerOr(3, 1), found, missing)
}

// searched returns the first argument from the position in another on.
func (a *arguments) searched(positionAt int) (string, error) {
	position := a.integerOr(positionAt, 1)
	if position < 1 || position > a.unitsOf(0).count(a.text(0))+1 {
		return "", fault.New(fault.BadInput, "Index out of bounds in regular expression search.").WithCode(3686)
	}
	return a.unitsOf(0).after(a.text(0), position-1), nil
}

var groupReference = regexp.MustCompile(`(?s)\\.|\$\d?`)

func regexpReplace(a *arguments) any {
	rest, err := a.searched(3)
	m, patternErr := a.matcher(5)
	if err = cmp.Or(err, patternErr); err != nil {
		return err
	} else if a.text(0) == "" {
		return ""
	}
	text, from := a.text(0), len(a.text(0))-len(rest)
	result, copied, count, only, fitting := []byte(text[:from]), from, 0, a.integerOr(4, 0), true
	interrupted := m.each(a.ctx, text, from, func(match []int) bool {
		if count++; count < only {
			return true
		}
		size := len(result)
		with := groupReference.ReplaceAllStringFunc(a.text(2), func(token string) string {
			switch group := 2 * sqlvalue.Atoi(token[1:]); {
			case token[0] == '\\':
				return token[1:]
			case token == "$" || group >= len(match):
				err = fault.New(fault.BadInput, "The replacement names a group that the regular expression lacks.").WithCode(3686)
			case match[group] >= 0 && fitting:
				size += match[group+1] - match[group]
				fitting = a.fits(1, size)
				return text[match[group]:match[group+1]]
			}
			return ""
		})
		result, copied = append(append(result, text[copied:match[0]]...), with...), match[1]
		fitting = fitting && a.fits(1, len(result))
		return only <= 0 && fitting && err == nil
	})
	if err = cmp.Or(err, interrupted); err != nil {
		return err
	} else if !fitting {
		return nil
	}
	return string(result) + text[copied:]
}
