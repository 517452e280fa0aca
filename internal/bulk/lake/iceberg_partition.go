package lake

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/avro"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/bulk/format/weight"
)

// partitionSpec is how the entries of one manifest are partitioned.
type partitionSpec struct {
	id      string
	members []avro.SchemaField
	// identities has the columns that the partitions hold as they are, by the members' names.
	// Files that were taken over from Hive have those columns nowhere else.
	identities map[string]icebergField
}

func (s *scan) specOf(listed manifestFile, manifest avroFile) (*partitionSpec, error) {
	var parts []struct {
		Transform string
		Source    int32 `json:"source-id"`
	}
	if err := manifest.meter.Add(weight.JSON(manifest.metadata["partition-spec"])); err != nil {
		return nil, err
	} else if err := json.Unmarshal([]byte(manifest.metadata["partition-spec"]), &parts); err != nil {
		return nil, fmt.Errorf("its partition-spec cannot be read: %w", err)
	}
	spec := &partitionSpec{id: manifest.metadata["partition-spec-id"], identities: map[string]icebergField{}}
	if listed.Spec != nil { // a manifest of format version 1 need not have it itself
		spec.id = strconv.Itoa(*listed.Spec)
	}
	file, err := manifest.membersOf(manifest.schema.Top.Fields, "data_file")
	if err != nil {
		return nil, err
	} else if spec.members, err = manifest.membersOf(file, "partition"); err != nil {
		return nil, err
	} else if len(spec.members) != len(parts) {
		return nil, errors.New("its partitions do not fit its partition-spec")
	}
	for i, part := range parts {
		if !manifest.schema.IsSingleValue(&spec.members[i].Type) {
			return nil, errors.New("its partitions hold nested values, or decimals of too many digits")
		}
		for _, field := range s.metadata.fields() {
			if part.Transform == "identity" && field.ID == part.Source {
				spec.identities[spec.members[i].Name] = field
			}
		}
	}
	return spec, nil
}

// membersOf returns those of a field that must be a record, if there is such a field. The decoder's names may differ in case.
func (f avroFile) membersOf(fields []avro.SchemaField, name string) (members []avro.SchemaField, _ error) {
	for i := range fields {
		if !strings.EqualFold(fields[i].Name, name) {
			continue
		}
		record := f.schema.Definition(&fields[i].Type)
		if record.Type != "record" || fields[i].Name != name {
			return nil, fmt.Errorf("its %s is no record", name)
		}
		members = record.Fields
	}
	return members, nil
}

// checkLengths refuses an entry whose texts no table has, before any is copied.
func checkLengths(path string, partition map[string]any) error {
	const longest = 64 << 10
	length := len(path)
	for _, value := range partition {
		switch v := value.(type) {
		case string:
			length += len(v)
		case []byte:
			length += len(v)
		case *big.Rat:
			length += v.Num().BitLen()
		default:
			length += 8
		}
	}
	if length > longest {
		return fmt.Errorf("an entry's path and partition are longer than %d bytes", longest)
	}
	return nil
}

// typeOf returns that of a member's values other than NULL.
func typeOf(member avro.SchemaField) avro.SchemaNode {
	for _, branch := range member.Type.Branches {
		if branch.Type != "null" {
			return branch
		}
	}
	return member.Type
}

// key is the same for equal partitions, whichever of Avro's types their writers chose.
func (p *partitionSpec) key(partition map[string]any) string {
	key := []byte(p.id)
	for _, member := range p.members {
		value := partition[member.Name]
		switch v := value.(type) {
		case nil:
			key = append(key, " null"...)
			continue
		case float32:
			value = float64(v)
		case [16]byte:
			value = v[:]
		case time.Duration:
			value = v.Microseconds()
		case time.Time:
			if kind := typeOf(member).LogicalType; kind == "date" {
				value = v.Unix() / spell.SecondsPerDay
			} else if value = v.UnixMicro(); strings.HasSuffix(kind, "nanos") {
				value = v.UnixNano()
			}
		}
		key = fmt.Appendf(key, " %q", spellValue(nil, value, "", nil))
	}
	return string(key)
}

func (p *partitionSpec) identityValues(partition map[string]any) (values map[string][]byte, err error) {
	values = map[string][]byte{}
	for member, field := range p.identities {
		if value := partition[member]; value != nil {
			values[field.Name] = spellValue([]byte{}, field.typed(value), primitive(field.Type), func(cause error) { err = cause })
		}
	}
	return values, err
}

// typed gives a partition's value the column's present type, which a manifest's own may fall short of.
func (f *icebergField) typed(value any) any {
	switch v := value.(type) {
	case float32:
		return float64(v)
	case int32:
		return f.typed(int64(v))
	case *big.Rat:
		_, scale, _ := strings.Cut(string(f.Type), ",")
		digits, _ := v.FloatPrec()
		return v.FloatString(max(digits, int(min(number(strings.Trim(scale, ` )"`)), spell.MaxDecimalDigits))))
	case int64:
		switch primitive(f.Type) {
		case "date":
			return time.Unix(v*spell.SecondsPerDay, 0).UTC()
		case "time":
			return time.Duration(v) * time.Microsecond
		case "timestamp", "timestamptz":
			return time.UnixMicro(v).UTC()
		case "timestamp_ns", "timestamptz_ns":
			return time.Unix(0, v).UTC()
		}
	}
	return value
}

func spellValue(dst []byte, value any, kind string, fail func(error)) []byte {
	switch v := value.(type) {
	case []byte:
		return append(dst, v...)
	case [16]byte:
		return spell.UUID(dst, v[:])
	case bool:
		if v {
			return append(dst, '1')
		}
		return append(dst, '0')
	case *big.Rat:
		digits, _ := v.FloatPrec() // it is a decimal
		return append(dst, v.FloatString(digits)...)
	case time.Duration:
		return spell.TimeOfDay(dst, int64(v), int64(time.Second), fail)
	case time.Time:
		if kind == "date" {
			return v.AppendFormat(dst, time.DateOnly)
		}
		return spell.Timestamp(dst, v, strings.HasPrefix(kind, "timestamptz"))
	}
	return fmt.Append(dst, value)
}
