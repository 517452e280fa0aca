package sqltext

import (
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// longestMasked bounds what Masked returns, apart from the mark that it was cut.
const longestMasked = 2000

// plainURL matches a quoted URL with no user and no parameters, either of which could hold a key. A lone ? is a wildcard.
var plainURL = regexp.MustCompile(`^['"](s3|file)://[^@?&;#:/]*(/[^@?&;#]*([?&;#][^@=]*)?)?$`)

// Masked spells a statement for a log. It leaves out comments, and puts a ? for each string and number that could be
// a password or a row's value. It keeps those that say what was acted on: accounts, members, jobs, URLs and a definition's numbers.
func Masked(text string, options sqlparser.ParserOptions) string {
	var (
		out  strings.Builder
		m    masker
		last Token
	)
	for t := range Tokens(text, options) {
		if t.Kind == CommentToken {
			continue
		}
		if out.Len() > 0 && t.At > last.At+len(last.Text) {
			out.WriteByte(' ')
		}
		spelled := t.Text
		if m.hides(last, t) {
			spelled = "?"
		}
		if room := longestMasked - out.Len(); len(spelled) > room {
			return out.String() + strings.ToValidUTF8(spelled[:max(room, 0)], "") + "…"
		}
		out.WriteString(spelled)
		last = t
	}
	return out.String()
}

// masker follows a statement far enough to know which of its literals are safe. Any that it does not know is hidden.
type masker struct {
	seen int
	// ofAccounts is set in a statement about users or roles, ofFiles in one that names files, and
	// keepsNumbers in a definition or an operator's command. An expression on rows ends the last two.
	ofAccounts, ofFiles, keepsNumbers bool
}

func (m *masker) hides(last, t Token) bool {
	m.follow(last, t)
	switch {
	case t.Kind == StringToken:
		return !m.keepsString(last, t)
	case t.Kind == WordToken && '0' <= t.Text[0] && t.Text[0] <= '9':
		return !m.keepsNumbers || m.ofAccounts
	default:
		return false
	}
}

func (m *masker) follow(last, t Token) {
	m.seen++
	switch {
	case m.seen == 1:
		m.ofAccounts = t.isAny("grant revoke")
		m.ofFiles = t.isAny("import load backup restore export")
		m.keepsNumbers = t.isAny("create alter cancel pause resume undo kill")
	case m.seen == 2 && t.isAny("user role password") && last.isAny("create alter drop rename set"):
		m.ofAccounts = true
	case m.seen == 2 && t.isAny("global backups"):
		m.keepsNumbers, m.ofFiles = last.Is("set"), last.Is("drop")
	case t.isAny("select where values") || t.Text[0] == '@' && !m.ofAccounts:
		m.keepsNumbers = false
		m.ofFiles = m.ofFiles && !t.Is("where")
	}
}

func (m *masker) keepsString(last, t Token) bool {
	switch {
	case m.ofAccounts:
		return last.isAny("user role exists to from for grant revoke") || last.Text == "," || last.Text == "@"
	case m.ofFiles && (last.isAny("from to in into infile") || last.Text == ","):
		return plainURL.MatchString(t.Text)
	default:
		return m.seen <= 4 && last.isAny("node meta")
	}
}
