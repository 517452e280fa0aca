package parquet

import (
	"context"
	"encoding/json"
	"unicode/utf8"

	meta "github.com/parquet-go/parquet-go/format"
)

// assembler writes one nested value as JSON, taking values from the leaves below it.
type assembler struct {
	out            []byte
	earlier, limit int
	skips          bool
}

// nextNested is given how much the row's earlier nested values took.
func (r *Rows) nextNested(ctx context.Context, i, earlier int) (text []byte, null bool, err error) {
	a := assembler{out: r.json[i][:0], earlier: earlier, limit: r.file.MaxValueSize}
	err = a.field(ctx, r.fields[i])
	r.json[i] = a.out
	return a.out, string(a.out) == "null", inColumn(r.fields[i], err)
}

// field writes a node as null, its one value or, if it repeats, an array.
func (a *assembler) field(ctx context.Context, n *node) error {
	if n.repeated {
		return a.elements(ctx, n, "[]", a.value)
	}
	if present, err := a.present(ctx, n); err != nil || !present {
		a.out = append(a.out, "null"...)
		return err
	}
	return a.value(ctx, n)
}

// present reports whether n has a value here. If not, it takes the null that each leaf holds in its place.
func (a *assembler) present(ctx context.Context, n *node) (bool, error) {
	if a.earlier+len(a.out) > a.limit {
		return false, refuse("the row takes more than %s as JSON", bytesText(int64(a.limit)))
	}
	for _, c := range n.leaves {
		if err := c.need(ctx); err != nil {
			return false, err
		}
		if c == n.leaves[0] && c.level() >= n.definition {
			return true, nil
		}
		c.take()
	}
	return false, nil
}

func (a *assembler) elements(ctx context.Context, n *node, brackets string, element func(context.Context, *node) error) error {
	a.out = append(a.out, brackets[0])
	for first := n.leaves[0]; ; a.out = append(a.out, ',') {
		present, err := a.present(ctx, n)
		if present {
			if err = element(ctx, n); err == nil {
				present, err = first.more(ctx)
			}
		}
		if err != nil || !present || first.repetitions[first.at] != n.repetition {
			a.out = append(a.out, brackets[1])
			return err
		}
	}
}

// value writes a node that is known to be present.
func (a *assembler) value(ctx context.Context, n *node) error {
	if n.isLeaf() {
		return a.leaf(n.leaves[0], false)
	}
	switch inner, element := n.children[0], n.element(); {
	case element == inner:
		return a.field(ctx, inner)
	case element != nil:
		return a.elements(ctx, inner, "[]", func(ctx context.Context, _ *node) error { return a.field(ctx, element) })
	case n.isMap() && inner.children[0].isFlat():
		return a.elements(ctx, inner, "{}", a.entry)
	}
	a.out = append(a.out, '{')
	for i, m := range n.members {
		if i > 0 {
			a.out = append(a.out, ',')
		}
		if err := a.quote([]byte(m.name)); err != nil {
			return err
		}
		if a.out = append(a.out, ':'); m.node == nil {
			a.out = append(a.out, "null"...)
		} else if err := a.field(ctx, m.node); err != nil {
			return err
		}
	}
	a.out = append(a.out, '}')
	return a.skip(ctx, n.dropped)
}

// skip takes the values of members that are left out. Their leaves may be all that shows whether the struct is present.
func (a *assembler) skip(ctx context.Context, members []*node) error {
	for _, n := range members {
		unseen := assembler{out: a.out[len(a.out):], limit: a.limit, skips: true}
		if err := unseen.field(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

func (a *assembler) entry(ctx context.Context, pair *node) error {
	if err := a.leaf(pair.leaves[0], true); err != nil {
		return err
	}
	a.out = append(a.out, ':')
	return a.field(ctx, pair.children[1])
}

func (a *assembler) leaf(c *column, isKey bool) error {
	text, _ := c.take()
	switch {
	case c.Type.V == meta.Boolean && !isKey && string(text) == "1":
		a.out = append(a.out, "true"...)
	case c.Type.V == meta.Boolean && !isKey:
		a.out = append(a.out, "false"...)
	case c.spelling.bare && !isKey:
		a.out = append(a.out, text...)
	default:
		return a.quote(text)
	}
	return nil
}

func (a *assembler) quote(text []byte) error {
	if !a.skips && !utf8.Valid(text) {
		return refuse("a nested value holds bytes that are not UTF-8, which JSON can't hold")
	}
	quoted, err := json.Marshal(string(text))
	a.out = append(a.out, quoted...)
	return err
}
