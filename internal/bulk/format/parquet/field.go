package parquet

import (
	"slices"

	meta "github.com/parquet-go/parquet-go/format"
)

// Field is a file's column, or a part of one. Before Select, the table that the file belongs to may say how to read it.
type Field struct {
	node *node
	// isElement is set if it stands for one value of a node that repeats.
	isElement bool
}

// The kinds of nested field.
const Struct, List, Map = "struct", "list", "map"

func fieldsOf(nodes ...*node) []Field {
	fields := make([]Field, len(nodes))
	for i, n := range nodes {
		fields[i] = Field{node: n}
	}
	return fields
}

// Fields lists the top-level columns.
func (f *File) Fields() []Field { return fieldsOf(f.fields...) }

// Name is the one that the file has.
func (f Field) Name() string { return f.node.Name }

// ID is 0 if the writer gave none.
func (f Field) ID() int32 { return f.node.FieldID }

// AsDouble has a FLOAT read as the DOUBLE that it was widened to.
func (f Field) AsDouble() { f.node.isWidened = true }

// AsInstant says whether a timestamp is in UTC, or else a clock's time.
func (f Field) AsInstant(is bool) { f.node.isInstant = &is }

// Members returns a Struct's members, a List's element, or a Map's key and value. The kind of any other is empty.
func (f Field) Members() (kind string, _ []Field) {
	switch n := f.node; {
	case n.repeated && !f.isElement: // a list with no group around it
		return List, []Field{{n, true}}
	case n.isLeaf():
		return "", nil
	case n.element() != nil:
		return List, []Field{{n.element(), true}}
	case n.isMap():
		return Map, fieldsOf(n.children[0].children...)
	default:
		return Struct, fieldsOf(n.children...)
	}
}

// Arrange has a Struct read with the named members. Each is the one at its position, or null if that is negative.
func (f Field) Arrange(names []string, positions []int) {
	n := f.node
	n.members = make([]member, len(names))
	for i, name := range names {
		if n.members[i].name = name; positions[i] >= 0 {
			n.members[i].node = n.children[positions[i]]
		}
	}
	for position, child := range n.children {
		if !slices.Contains(positions, position) {
			n.dropped = append(n.dropped, child)
		}
	}
}

// member is one of a struct's as it is read. Its node is nil if the file lacks it.
type member struct {
	name string
	node *node
}

func (n *node) wrapsRepeated() bool { return len(n.children) == 1 && n.children[0].repeated }

// element returns nil unless the node is a list.
func (n *node) element() *node {
	if _, isList := n.logicalType().(*meta.ListType); !isList || !n.wrapsRepeated() {
		return nil
	}
	// Older writers make the repeated node the element itself, and say so by its name.
	inner := n.children[0]
	if len(inner.children) != 1 || inner.children[0].repeated || inner.Name == "array" || inner.Name == n.Name+"_tuple" {
		return inner
	}
	return inner.children[0]
}

func (n *node) isMap() bool {
	_, isMap := n.logicalType().(*meta.MapType)
	return isMap && n.wrapsRepeated() && len(n.children[0].children) == 2
}
