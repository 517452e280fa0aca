package lake

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

type deltaMetadata struct {
	Format           struct{ Provider string }
	SchemaString     string
	PartitionColumns []string
	Configuration    map[string]string
}

type deltaField struct {
	Name     string
	Type     json.RawMessage
	Metadata struct {
		ID           int32  `json:"delta.columnMapping.id"`
		PhysicalName string `json:"delta.columnMapping.physicalName"`
	}
}

// partitionColumn has its values in the log, under the stored name.
type partitionColumn struct{ name, stored, kind string }

// primitive returns the name of a type without its parameters, or "" for a nested one.
func primitive(spelt json.RawMessage) (name string) {
	_ = json.Unmarshal(spelt, &name) // any other is an object
	name, _, _ = strings.Cut(name, "(")
	return name
}

func (m *deltaMetadata) columns(mayMap bool) (columns []Column, partitions []partitionColumn, _ error) {
	var schema struct{ Fields []deltaField }
	if err := json.Unmarshal([]byte(m.SchemaString), &schema); err != nil {
		return nil, nil, err
	}
	mode := strings.ToLower(m.Configuration["delta.columnMapping.mode"])
	mapped := mayMap && (mode == "name" || mode == "id")
	for _, field := range schema.Fields {
		kind, stored := primitive(field.Type), field.Name
		if mapped {
			stored = cmp.Or(field.Metadata.PhysicalName, stored) // deltalake gives none, and writes the plain names
		}
		column := Column{Name: field.Name, ByName: true, Typed: kind != "string" && kind != "binary"}
		isPartition := slices.ContainsFunc(m.PartitionColumns, func(name string) bool { return strings.EqualFold(name, field.Name) })
		if isPartition {
			partitions = append(partitions, partitionColumn{field.Name, stored, kind})
		} else if column.Stored = []string{stored}; mapped && mode == "id" && field.Metadata.ID != 0 {
			column.ID, column.ByName = field.Metadata.ID, false
		}
		switch {
		case kind == "variant" || strings.HasPrefix(kind, "interval") || bytes.Contains(field.Type, []byte(`"type":"variant"`)):
			column.Refusal = "the Delta types VARIANT and INTERVAL can't be read"
		case mapped && bytes.Contains(field.Type, []byte("delta.columnMapping")):
			column.Refusal = "a struct can't be read under Delta's column mapping"
		case isPartition && kind == "binary":
			column.Refusal = "a partition by a binary column can't be read"
		}
		columns = append(columns, column)
	}
	return columns, partitions, nil
}

func partitionOf(columns []partitionColumn, values map[string]*string) map[string][]byte {
	partition := map[string][]byte{}
	for _, column := range columns {
		for stored, value := range values {
			if value != nil && *value != "" && strings.EqualFold(stored, column.stored) { // an empty one is NULL
				partition[column.name] = []byte(column.spell(*value))
			}
		}
	}
	return partition
}

// spell leaves an instant with no zone to the session's, since Spark writes it in its own session's.
func (c partitionColumn) spell(value string) string {
	if c.kind == "boolean" {
		return strings.ToLower(value)
	}
	return value
}
