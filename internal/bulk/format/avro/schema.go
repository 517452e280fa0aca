package avro

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/bulk/format/weight"
)

// Schema is a file's own, with what only a reader of another schema would need left out.
type Schema struct {
	*avro.Schema
	// Top is the type of its values.
	Top   *avro.SchemaNode
	named map[string]*avro.SchemaNode
	// definitions has the type that each use of a name stands for.
	definitions map[*avro.SchemaNode]*avro.SchemaNode
}

// Schema parses the header's.
func (h *Header) Schema(meter *weight.Meter) (*Schema, error) {
	const trees = 6 // one here, and the others in the library
	if err := meter.Add(trees * weight.JSON(h.Metadata["avro.schema"])); err != nil {
		return nil, err
	}
	var tree any
	err := json.Unmarshal([]byte(h.Metadata["avro.schema"]), &tree)
	s := &Schema{named: map[string]*avro.SchemaNode{}, definitions: map[*avro.SchemaNode]*avro.SchemaNode{}}
	if err == nil {
		err = checkShape(tree, 0)
	}
	if err == nil {
		s.prune(tree)
		text, _ := json.Marshal(tree) // it was read from JSON
		s.Schema, err = avro.Parse(string(text), avro.WithLaxNames(nil))
	}
	if err != nil {
		return nil, fmt.Errorf("its schema cannot be read: %w", err)
	}
	s.Top = s.Root()
	s.noteNames(s.Top, "")
	return s, nil
}

// checkShape refuses what costs more than its length shows: a namespace is a part of every name inside it.
func checkShape(tree any, depth int) error {
	const mostDepth, longestName = 1000, 512
	var members []any
	switch node := tree.(type) {
	case []any:
		members = node
	case map[string]any:
		name, _ := node["name"].(string)
		namespace, _ := node["namespace"].(string)
		kind, _ := node["type"].(string)
		if slices.Contains(namedKinds, kind) && len(name)+len(namespace) > longestName {
			return fmt.Errorf("it has a name of over %d bytes", longestName)
		}
		members = slices.Collect(maps.Values(node))
	}
	if depth > mostDepth {
		return fmt.Errorf("it is nested more than %d deep", mostDepth)
	}
	for _, member := range members {
		if err := checkShape(member, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// prune drops defaults, which some writers get wrong, and which can take the library exponential time to work out.
// It also names a record that has no name, as those of Polars.
func (s *Schema) prune(tree any) {
	switch node := tree.(type) {
	case []any:
		for _, member := range node {
			s.prune(member)
		}
	case map[string]any:
		delete(node, "default")
		if node["type"] == "record" && node["name"] == "" {
			node["name"] = "_"
		}
		fields, _ := node["fields"].([]any)
		for _, field := range fields {
			moveDecimal(field)
		}
		for _, member := range node {
			s.prune(member)
		}
	}
}

// moveDecimal gives a field's type the marks of a decimal that a schema written by hand has put on the field itself.
// Its bytes could otherwise pass for the text of another number.
func moveDecimal(tree any) {
	field, _ := tree.(map[string]any)
	if field["logicalType"] != "decimal" {
		return
	}
	marked := map[string]any{"type": "bytes", "logicalType": "decimal", "precision": field["precision"], "scale": cmp.Or(field["scale"], 0)}
	branches, _ := field["type"].([]any)
	if at := slices.Index(branches, "bytes"); at >= 0 {
		branches[at] = marked
	} else if field["type"] == "bytes" {
		field["type"] = marked
	}
}

func (s *Schema) noteNames(n *avro.SchemaNode, namespace string) {
	if isUseOfName(n) {
		if s.definitions[n] = s.named[strings.TrimPrefix(n.Type, ".")]; !strings.Contains(n.Type, ".") { // a name with a dot is a full one
			s.definitions[n] = cmp.Or(s.named[namespace+"."+n.Type], s.definitions[n])
		}
		return
	}
	if slices.Contains(namedKinds, n.Type) {
		full := n.Name
		if n.Namespace != "" && !strings.Contains(full, ".") {
			full = n.Namespace + "." + full
		}
		s.named[full], namespace = n, full[:max(strings.LastIndexByte(full, '.'), 0)]
	}
	for _, member := range membersOf(n) {
		s.noteNames(member, namespace)
	}
}

var namedKinds = []string{"record", "error", "enum", "fixed"}

// isUseOfName goes by what the node holds, since a type may be named "array" or "record".
func isUseOfName(n *avro.SchemaNode) bool {
	switch n.Type {
	case "null", "boolean", "int", "long", "float", "double", "string", "bytes":
		return false
	case "array", "map", "union":
		return len(membersOf(n)) == 0
	}
	return n.Name == "" || !slices.Contains(namedKinds, n.Type)
}

func membersOf(n *avro.SchemaNode) (members []*avro.SchemaNode) {
	switch {
	case n.Type == "array" && n.Items != nil:
		members = append(members, n.Items)
	case n.Type == "map" && n.Values != nil:
		members = append(members, n.Values)
	case n.Type == "union":
		for i := range n.Branches {
			members = append(members, &n.Branches[i])
		}
	case n.Type == "record" || n.Type == "error":
		for i := range n.Fields {
			members = append(members, &n.Fields[i].Type)
		}
	}
	return members
}

// Definition returns the type that n names, or n itself.
func (s *Schema) Definition(n *avro.SchemaNode) *avro.SchemaNode { return cmp.Or(s.definitions[n], n) }

// IsSingleValue reports whether a type, or each of a union's, is one number or string of a usual kind.
func (s *Schema) IsSingleValue(n *avro.SchemaNode) bool {
	const longestFixed = 64 << 10
	n = s.Definition(n)
	if n.Type == "union" {
		return !slices.ContainsFunc(membersOf(n), func(branch *avro.SchemaNode) bool { return !s.IsSingleValue(branch) })
	}
	return membersOf(n) == nil && n.Size <= longestFixed && n.Scale <= spell.MaxDecimalDigits && n.LogicalType != "big-decimal"
}

// CheckModest refuses a schema under which few bytes can stand for very many values. The library's decoder has no such bound.
func (s *Schema) CheckModest() error {
	const mostTypes = 2000
	types := 0
	var check func(n *avro.SchemaNode, isRepeated, isBranch bool) error
	check = func(n *avro.SchemaNode, isRepeated, isBranch bool) error {
		n = s.Definition(n)
		members := membersOf(n)
		takesNoBytes := n.Type == "null" || n.Type == "fixed" && n.Size == 0 || (n.Type == "record" || n.Type == "error") && members == nil
		if types++; types > mostTypes {
			return fmt.Errorf("its schema, written out, has more than %d types", mostTypes)
		} else if takesNoBytes && isRepeated && !isBranch {
			return errors.New("its schema repeats values that take no bytes")
		}
		for _, member := range members {
			if err := check(member, isRepeated || n.Type == "array" || n.Type == "map", n.Type == "union"); err != nil {
				return err
			}
		}
		return nil
	}
	return check(s.Top, false, false)
}
