package sqlexpr

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
)

// place is where a value stands in a document: at a key or a position of its parent.
type place struct {
	parent *place
	leg    any
	text   string
}

var bareKey = regexp.MustCompile(`^[\pL_$][\pL\pN\pM_$]*$`)

func (p *place) path(ctx *sql.Context) string {
	key, isKey := p.leg.(string)
	switch {
	case p.parent == nil:
		return "$"
	case !isKey:
		return fmt.Sprintf("%s[%d]", p.parent.path(ctx), p.leg)
	case bareKey.MatchString(key):
		return p.parent.path(ctx) + "." + key
	default:
		return fmt.Sprint(p.parent.path(ctx), ".", jsonText(ctx, key))
	}
}

// placed copies a document, with its place standing for each string.
func placed(value any, at *place) any {
	switch v := value.(type) {
	case string:
		at.text = v
		return at
	case []any:
		cells := make([]any, len(v))
		for i, cell := range v {
			cells[i] = placed(cell, &place{parent: at, leg: i})
		}
		return cells
	case map[string]any:
		members := make(map[string]any, len(v))
		for key, member := range v {
			members[key] = placed(member, &place{parent: at, leg: key})
		}
		return members
	}
	return value
}

func placesIn(value any, found []*place) []*place {
	if p, ok := value.(*place); ok {
		return append(found, p)
	}
	for _, child := range sqljson.ChildrenOf(value) {
		found = placesIn(child, found)
	}
	return found
}

// jsonSearch takes a document, 'one' or 'all', a pattern of LIKE, its escape, and the paths to search.
func jsonSearch(a *arguments) any {
	for i, value := range a.values {
		if value == nil && i != 3 {
			return nil
		}
	}
	all, err := a.wantsAll()
	if err != nil {
		return err
	}
	like := likePattern{pattern: a.text(2), escape: '\\', next: utf8.DecodeRuneInString}
	collation, _ := coercibility(a.ctx, []sql.Expression{expression.NewLiteral("", jsonTextType), a.call.args[2]})
	if like.weight = collation.Sorter(); a.has(3) && a.values[3] != nil && a.text(3) != "" {
		like.escape, _ = utf8.DecodeRuneInString(a.text(3))
	}
	document := placed(a.json(0), &place{})
	searched := []any{document}
	if a.has(4) {
		searched = nil
	}
	for i := 4; a.has(i); i++ {
		path, err := a.path(i)
		if err != nil {
			return err
		}
		searched = append(searched, path.Find(document)...)
	}
	found, seen, size := []any{}, map[*place]bool{}, 0
	for _, p := range placesIn(searched, nil) {
		if matches, err := like.matches(a.ctx, p.text); err != nil {
			return err
		} else if matches && !seen[p] && (all || len(found) == 0) {
			path := p.path(a.ctx)
			if found, seen[p], size = append(found, path), true, size+len(path); !a.fits(1, size) {
				return nil
			}
		}
	}
	if len(found) == 0 {
		return nil
	} else if len(found) == 1 {
		return types.JSONDocument{Val: found[0]}
	}
	return types.JSONDocument{Val: found}
}

// wantsAll reads the second argument, which is 'one' or 'all'.
func (a *arguments) wantsAll() (bool, error) {
	all := strings.EqualFold(a.text(1), "all")
	if !all && !strings.EqualFold(a.text(1), "one") {
		return false, fault.New(fault.BadInput, "The oneOrAll argument to %s may take these values: 'one' or 'all'.", a.call.name).WithCode(3154)
	}
	return all, nil
}
