package sqlexpr

import (
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/sqlvalue"
)

// Match is LIKE. The engine's own takes exponential time, ignores KILL, and reads binary strings as text.
type Match struct {
	*expression.Like
	// Collation is the one that it goes by, which is binary for bytes.
	Collation sql.CollationID
}

// NewMatch takes a nil escape for the backslash.
func NewMatch(text, pattern, escape sql.Expression, collation sql.CollationID) *Match {
	return &Match{expression.NewLike(text, pattern, escape).(*expression.Like), collation}
}

// WithChildren implements sql.Expression.
func (m *Match) WithChildren(_ *sql.Context, sides ...sql.Expression) (sql.Expression, error) {
	return NewMatch(sides[0], sides[1], m.Escape, m.Collation), nil
}

// Eval implements sql.Expression.
func (m *Match) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var texts [2]string
	for i, side := range [...]sql.Expression{m.LeftChild, m.RightChild} {
		value, err := side.Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		} else if texts[i], err = sqlvalue.StringOf(ctx, value); err != nil {
			return nil, err
		}
	}
	p := likePattern{pattern: texts[1], escape: '\\', next: utf8.DecodeRuneInString}
	if m.Escape != nil {
		value, err := m.Escape.Eval(ctx, row)
		if err != nil {
			return nil, err
		} else if text, _ := sqlvalue.StringOf(ctx, value); utf8.RuneCountInString(text) > 1 {
			return nil, sql.ErrInvalidArgument.New("ESCAPE")
		} else if text != "" {
			p.escape, _ = utf8.DecodeRuneInString(text)
		} else if value != nil {
			p.escape = -1
		}
	}
	if m.Collation == sql.Collation_binary {
		p.next = func(s string) (rune, int) { return rune(s[0]), 1 }
	} else if m.Collation != sql.Collation_Default {
		p.weight = likeWeights(m.Collation)
	}
	return p.matches(ctx, texts[0])
}

// likeWeights gives one weight to the characters that LIKE takes for each other.
func likeWeights(collation sql.CollationID) sql.CollationSorter {
	if collation == sql.Collation_utf8mb3_unicode_ci {
		collation = sql.Collation_utf8mb4_unicode_ci
	}
	weight := collation.Sorter()
	if collation != sql.Collation_utf8mb4_unicode_ci && collation != sql.Collation_utf8mb4_0900_ai_ci {
		return weight
	}
	ignored := weight(0)
	return func(r rune) int32 {
		switch w := weight(r); {
		case w == ignored && unicode.Is(unicode.Zs, r): // under PAD SPACE the engine gives it the weight of an accent
			return -' '
		case r > 0xFFFF && collation == sql.Collation_utf8mb4_unicode_ci, '가' <= r && r <= '힣', unicode.Is(unicode.Unified_Ideograph, r):
			return -r // these match only themselves, though = takes others for them
		default:
			return w
		}
	}
}

// likePattern is a pattern of LIKE.
type likePattern struct {
	pattern string
	escape  rune
	next    func(string) (unit rune, size int)
	// weight is nil if only equal units match.
	weight sql.CollationSorter
}

// stepsBetweenChecks is how often a match looks for a KILL.
const stepsBetweenChecks = 1 << 16

// matches goes back only to the latest %, since an earlier one can take nothing that this one could not.
func (w likePattern) matches(ctx *sql.Context, text string) (bool, error) {
	pattern, open := w.pattern, false
	var afterOpen, retry string
	for step := 1; ; step++ {
		if step%stepsBetweenChecks == 0 && ctx.Err() != nil {
			return false, ctx.Err()
		}
		if pattern != "" {
			want, size := w.next(pattern)
			escaped := want == w.escape && size < len(pattern)
			if pattern = pattern[size:]; escaped {
				want, size = w.next(pattern)
				pattern = pattern[size:]
			} else if want == '%' && pattern == "" {
				return true, nil
			} else if want == '%' {
				open, afterOpen, retry = true, pattern, text
				continue
			}
			if text == "" {
				return false, nil
			}
			got, size := w.next(text)
			if text = text[size:]; got == want || want == '_' && !escaped || w.weight != nil && w.weight(got) == w.weight(want) {
				continue
			}
		} else if text == "" {
			return true, nil
		}
		if !open || retry == "" {
			return false, nil
		}
		_, size := w.next(retry)
		retry = retry[size:]
		pattern, text = afterOpen, retry
	}
}
