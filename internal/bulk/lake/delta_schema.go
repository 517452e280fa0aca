package lake

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/spell"
)

type deltaMetadata struct {
	ID               string
	Format           struct{ Provider string }
	SchemaString     string
	PartitionColumns []string
	Configuration    map[string]string
}

type deltaField struct {
	Name     string
	Type     json.RawMessage
	Nullable *bool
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

// mappingMode returns "name", "id" or "". The property counts only under a protocol that has the feature.
func (m *deltaMetadata) mappingMode(protocol *deltaProtocol) string {
	mode := strings.ToLower(m.Configuration["delta.columnMapping.mode"])
	if (mode == "name" || mode == "id") && protocol.mapsColumns() {
		return mode
	}
	return ""
}

func (f *deltaField) column(mode string, room *columnRoom, depth int) (_ Column, err error) {
	column := Column{Name: f.Name, Stored: []string{f.Name}, ByName: true}
	isMapped := mode != "" && f.Metadata.PhysicalName != "" // deltalake gives none, and writes the plain names
	if isMapped {
		column.Stored[0] = f.Metadata.PhysicalName
	}
	if mode == "id" && f.Metadata.ID != 0 {
		column.ID, column.ByName = f.Metadata.ID, false
	}
	column.Type, err = deltaType(f.Type, mode, room, depth)
	column.Type.Required, column.Type.Lasting = f.Nullable != nil && !*f.Nullable, !isMapped
	column.Typed = column.Type.Name != "string" && column.Type.Name != "binary"
	return column, cmp.Or(err, room.take(&column))
}

var icebergNames = map[string]string{"timestamp": "timestamptz", "timestamp_ntz": "timestamp", "array": parquet.List}

func deltaType(spelt json.RawMessage, mode string, room *columnRoom, depth int) (t Type, _ error) {
	var nested struct {
		Type                            string
		Fields                          []deltaField
		ElementType, KeyType, ValueType json.RawMessage
	}
	if nested.Type = primitive(spelt); nested.Type == "" {
		if err := decodeNested(spelt, &nested, depth); err != nil {
			return t, err
		}
	}
	switch t.Name = cmp.Or(icebergNames[nested.Type], nested.Type); t.Name {
	case parquet.List:
		nested.Fields = []deltaField{{Type: nested.ElementType}}
	case parquet.Map:
		nested.Fields = []deltaField{{Type: nested.KeyType}, {Type: nested.ValueType}}
	}
	for _, field := range nested.Fields {
		member, err := field.column(mode, room, depth+1)
		if err != nil {
			return t, err
		}
		t.Members = append(t.Members, member)
	}
	return t, nil
}

func (m *deltaMetadata) columns(protocol *deltaProtocol) (columns []Column, partitions []partitionColumn, _ error) {
	var schema struct{ Fields []deltaField }
	if err := json.Unmarshal([]byte(m.SchemaString), &schema); err != nil {
		return nil, nil, err
	}
	mode, room := m.mappingMode(protocol), roomForColumns
	for _, field := range schema.Fields {
		column, err := field.column(mode, &room, 0)
		if err != nil {
			return nil, nil, err
		}
		kind := column.Type.Name
		isPartition := slices.ContainsFunc(m.PartitionColumns, func(name string) bool { return strings.EqualFold(name, field.Name) })
		if isPartition {
			partitions = append(partitions, partitionColumn{field.Name, column.Stored[0], kind})
			column.Type.InLog, column.Stored, column.ByName = column.Stored[0], nil, true
		}
		switch {
		case kind == "variant" || strings.HasPrefix(kind, "interval") || bytes.Contains(field.Type, []byte(`"type":"variant"`)):
			column.Refusal = "the Delta types VARIANT and INTERVAL can't be read"
		case isPartition && kind == "binary":
			column.Refusal = "a partition by a binary column can't be read"
		}
		columns = append(columns, column)
	}
	if len(columns) == 0 || len(partitions) != len(m.PartitionColumns) {
		return nil, nil, errors.New("it has no columns, or lacks one that the table is partitioned by")
	}
	return columns, partitions, nil
}

func partitionOf(columns []partitionColumn, values map[string]*string, inUTC bool) (_ map[string][]byte, err error) {
	partition, strays := map[string][]byte{}, 0
	for stored, value := range values {
		at := slices.IndexFunc(columns, func(c partitionColumn) bool { return strings.EqualFold(stored, c.stored) })
		if at < 0 {
			strays++
		} else if value != nil && *value != "" { // an empty one is NULL
			if partition[columns[at].name], err = columns[at].spell(*value, inUTC); err != nil {
				return nil, err
			}
		}
	}
	if strays > 0 && len(values)-strays < len(columns) {
		return nil, errors.New("its partition has other columns than the table's")
	}
	return partition, nil
}

// lacksZone is of a value that spell has returned.
func (c partitionColumn) lacksZone(spelt []byte) bool {
	if !c.isInstant() {
		return false
	}
	_, err := time.Parse(time.DateTime, string(spelt))
	return err == nil
}

// spell leaves an instant with no zone to the session's, unless it is known to be in UTC.
func (c partitionColumn) spell(value string, inUTC bool) ([]byte, error) {
	switch clock, err := time.Parse(time.DateTime, value); {
	case inUTC && c.isInstant() && err == nil:
		return spell.Timestamp(nil, clock, true), nil
	case c.kind != "boolean":
		return []byte(value), nil
	case strings.EqualFold(value, "true"):
		return []byte("1"), nil
	case strings.EqualFold(value, "false"):
		return []byte("0"), nil
	}
	return nil, fmt.Errorf("its partition has %.60q for a boolean", value)
}
