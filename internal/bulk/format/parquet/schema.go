package parquet

import (
	"github.com/parquet-go/parquet-go/deprecated"
	meta "github.com/parquet-go/parquet-go/format"
)

// node is one element of the schema's tree.
type node struct {
	*meta.SchemaElement
	children []*node
	// leaves are the columns at or below the node.
	leaves []*column
	// A value's definition level reaches definition if the node is present, and
	// its repetition level is repetition if it starts another element of the node.
	definition, repetition int32
	repeated               bool

	// These say how it is read. See Field.
	members   []member
	dropped   []*node
	isWidened bool
	isInstant *bool
	// unspelt says why one of its values has no text, if one has none.
	unspelt error
}

func (n *node) isLeaf() bool { return n.children == nil }

func (f *File) readSchema(elements []meta.SchemaElement) error {
	if len(elements) == 0 {
		return damaged("it has no schema")
	}
	root := &node{SchemaElement: &elements[0]}
	if _, err := f.readChildren(root, elements[1:], 0); err != nil {
		return err
	}
	f.fields = root.children
	return nil
}

// readChildren takes parent's descendants from the start of rest, which lists them depth first.
func (f *File) readChildren(parent *node, rest []meta.SchemaElement, depth int) ([]meta.SchemaElement, error) {
	if depth > f.MaxNesting {
		return nil, refuse("its columns are nested more than %d deep", f.MaxNesting)
	}
	firstLeaf := len(f.leaves)
	for range parent.NumChildren.V {
		if len(rest) == 0 {
			return nil, damaged("its schema is incomplete")
		}
		n := &node{SchemaElement: &rest[0], definition: parent.definition, repetition: parent.repetition}
		rest, parent.children = rest[1:], append(parent.children, n)
		parent.members = append(parent.members, member{n.Name, n})
		if n.RepetitionType.V != meta.Required {
			n.definition++
		}
		if n.repeated = n.RepetitionType.V == meta.Repeated; n.repeated {
			n.repetition++
		}
		var err error
		switch {
		case n.NumChildren.V > 0:
			rest, err = f.readChildren(n, rest, depth+1)
		case !n.Type.Valid:
			err = damaged("column %q has no type", n.Name)
		case len(f.leaves) == f.MaxColumns:
			err = refuse("the file has more than %d columns", f.MaxColumns)
		default:
			n.leaves = []*column{{node: n, file: f, position: len(f.leaves)}}
			f.leaves = append(f.leaves, n.leaves[0])
		}
		if err != nil {
			return nil, err
		}
	}
	parent.leaves = f.leaves[firstLeaf:]
	return rest, nil
}

// logicalType reads the annotation in its current form, or else in its old one.
func (n *node) logicalType() meta.LogicalTypeValue {
	if n.LogicalType.Value != nil || !n.ConvertedType.Valid {
		return n.LogicalType.Value
	}
	millis, micros := meta.TimeUnit{Value: &meta.MilliSeconds{}}, meta.TimeUnit{Value: &meta.MicroSeconds{}}
	switch n.ConvertedType.V {
	case deprecated.Map, deprecated.MapKeyValue:
		return &meta.MapType{}
	case deprecated.List:
		return &meta.ListType{}
	case deprecated.Decimal:
		return &meta.DecimalType{Scale: n.Scale.V}
	case deprecated.Date:
		return &meta.DateType{}
	case deprecated.TimeMillis:
		return &meta.TimeType{Unit: millis}
	case deprecated.TimeMicros:
		return &meta.TimeType{Unit: micros}
	case deprecated.TimestampMillis:
		return &meta.TimestampType{IsAdjustedToUTC: true, Unit: millis}
	case deprecated.TimestampMicros:
		return &meta.TimestampType{IsAdjustedToUTC: true, Unit: micros}
	case deprecated.Uint8, deprecated.Uint16, deprecated.Uint32, deprecated.Uint64:
		return &meta.IntType{}
	case deprecated.Json:
		return &meta.JsonType{}
	case deprecated.Bson:
		return &meta.BsonType{}
	default:
		return nil
	}
}
