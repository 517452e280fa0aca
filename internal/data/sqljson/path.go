package sqljson

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// Path is a parsed path such as $.lines[0].sku.
type Path []Leg

// Leg is a step into an object's member or an array's cells.
type Leg struct {
	Kind legKind
	Key  string
	// First and last count from the end if negative: -1 is the last cell.
	First, last int
}

type legKind int

const (
	OneMember legKind = iota
	OneCell
	anyMember
	cellRange
	anyCell
	anyDepth
)

const cellPosition = `\s*(?:(\d+)|last(?:\s*-\s*(\d+))?)\s*`

var legText = regexp.MustCompile(`^\s*(?:\.\s*(\*|"(?:[^"\\]|\\.)*"|[\pL_$][\pL\pN\pM_$]*)|\[\s*(\*)\s*\]|\[` + cellPosition + `(to` + cellPosition + `)?\]|(\*\*))`)

func ParsePath(text string) (path Path, err error) {
	rest, ok := strings.CutPrefix(strings.TrimSpace(text), "$")
	position := func(fromStart, fromEnd string) int {
		if fromStart != "" {
			return sqlvalue.Atoi(fromStart)
		}
		return -1 - sqlvalue.Atoi(fromEnd)
	}
	for ok && rest != "" && len(path) < MaxDepth {
		parts := legText.FindStringSubmatch(rest)
		if parts == nil {
			break
		}
		next := Leg{Key: parts[1], First: position(parts[3], parts[4]), last: position(parts[6], parts[7])}
		switch {
		case parts[1] == "*":
			next.Kind = anyMember
		case strings.HasPrefix(parts[1], `"`):
			ok = json.Unmarshal([]byte(parts[1]), &next.Key) == nil
		case parts[1] != "":
		case parts[2] != "":
			next.Kind, next.First, next.last = anyCell, 0, -1
		case parts[8] != "":
			next.Kind, ok = anyDepth, len(parts[0]) < len(rest)
		case parts[5] != "":
			next.Kind = cellRange
		default:
			next.Kind, next.last = OneCell, next.First
		}
		path, rest = append(path, next), rest[len(parts[0]):]
	}
	if !ok || rest != "" {
		return nil, fault.New(fault.BadInput, "Invalid JSON path expression: %.128s", text).WithCode(3143)
	}
	return path, nil
}

// Many reports whether the path can find more than one value.
func (p Path) Many() bool {
	return slices.ContainsFunc(p, func(l Leg) bool { return l.Kind > OneCell })
}

func CellAt(position, length int) int {
	if position < 0 {
		return length + position
	}
	return position
}

// KeysOf lists an object's keys in MySQL's order, the shortest first.
func KeysOf(object map[string]any) []string {
	return slices.SortedFunc(maps.Keys(object), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
}

// ChildrenOf lists the values in an array or an object.
func ChildrenOf(value any) []any {
	children, _ := value.([]any)
	object, _ := value.(map[string]any)
	for _, key := range KeysOf(object) {
		children = append(children, object[key])
	}
	return children
}

// Find returns the values at the path. A value that is no array counts as an array of one, but not to a wildcard.
func (p Path) Find(value any) (found []any) {
	if len(p) == 0 {
		return []any{value}
	}
	object, isObject := value.(map[string]any)
	cells, isArray := value.([]any)
	var next []any
	switch l := p[0]; l.Kind {
	case OneMember:
		if child, ok := object[l.Key]; ok {
			return p[1:].Find(child)
		}
	case anyMember:
		if isObject {
			next = ChildrenOf(value)
		}
	case anyDepth:
		found = p[1:].Find(value)
		for _, child := range ChildrenOf(value) {
			found = append(found, p.Find(child)...)
		}
	default:
		if !isArray && l.Kind != anyCell {
			cells = []any{value}
		}
		if first, end := max(CellAt(l.First, len(cells)), 0), min(CellAt(l.last, len(cells))+1, len(cells)); first < end {
			next = cells[first:end]
		}
	}
	for _, child := range next {
		found = append(found, p[1:].Find(child)...)
	}
	return found
}

// Change returns a copy of a document in which the value at a path without wildcards has gone through edit.
func (p Path) Change(value any, edit func(any) any) any {
	if len(p) == 0 {
		return edit(value)
	}
	object, _ := value.(map[string]any)
	if child, ok := object[p[0].Key]; ok && p[0].Kind == OneMember {
		object = maps.Clone(object)
		object[p[0].Key] = p[1:].Change(child, edit)
		return object
	} else if p[0].Kind == OneMember {
		return value
	}
	cells, isArray := value.([]any)
	if at := CellAt(p[0].First, len(cells)); at >= 0 && at < len(cells) {
		cells = slices.Clone(cells)
		cells[at] = p[1:].Change(cells[at], edit)
		return cells
	} else if !isArray && CellAt(p[0].First, 1) == 0 {
		return p[1:].Change(value, edit)
	}
	return value
}

// InParent is change for the array or object in which a path ends.
func (p Path) InParent(document any, edit func(parent any, last Leg) any) any {
	return p[:len(p)-1].Change(document, func(parent any) any { return edit(parent, p[len(p)-1]) })
}
