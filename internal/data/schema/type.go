package schema

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Kind is a family of types that share an encoding.
type Kind string

const (
	Int       Kind = "int"
	Decimal   Kind = "decimal"
	Float     Kind = "float"
	Text      Kind = "text"
	Binary    Kind = "binary"
	Date      Kind = "date"
	DateTime  Kind = "datetime"
	Timestamp Kind = "timestamp"
	Time      Kind = "time"
	Year      Kind = "year"
	Enum      Kind = "enum"
	JSON      Kind = "json"
	// RowID is the hidden key of a table that declares none.
	RowID Kind = "rowid"
)

// HasDate is true of DATE, DATETIME and TIMESTAMP.
func (k Kind) HasDate() bool { return k == Date || k == DateTime || k == Timestamp }

// Type is a column's SQL type.
type Type struct {
	Kind Kind `json:"kind"`
	// Bits is the width of an Int (8, 16, 24, 32, 64) or a Float (32, 64).
	Bits     int  `json:"bits,omitempty"`
	Unsigned bool `json:"unsigned,omitempty"`
	// Boolean marks TINYINT(1), which some clients read as true or false.
	Boolean bool `json:"boolean,omitempty"`
	// Bit marks BIT, which is an unsigned Int of any width up to 64.
	Bit bool `json:"bit,omitempty" since:"8"`
	// Digits and Places are M and D of FLOAT(M,D) and DOUBLE(M,D), or both 0.
	Digits int `json:"digits,omitempty" since:"8"`
	Places int `json:"places,omitempty" since:"8"`
	// Precision counts a Decimal's digits. Scale counts those after the point, for times too.
	Precision int `json:"precision,omitempty"`
	Scale     int `json:"scale,omitempty"`
	// Length is the most characters of CHAR and VARCHAR, or bytes of the other Text and Binary types.
	Length int64 `json:"length,omitempty"`
	// Fixed marks CHAR and BINARY, and Large the TEXT and BLOB families.
	Fixed bool `json:"fixed,omitempty"`
	Large bool `json:"large,omitempty"`
	// Collation is empty for the default, utf8mb4_0900_bin.
	Collation string `json:"collation,omitempty"`
	// Revised is unset in columns from before 0.5.0: see HasOldWeights.
	Revised bool     `json:"revised,omitempty"`
	Labels  []string `json:"labels,omitempty"`
}

// OldWeights follows a collation's name, to name the weights that it had before 0.5.0.
const OldWeights = " (0.4)"

// HasOldWeights reports whether a column goes by weights that differ from MySQL's in a few characters.
// Its stored keys and their shards come from them, so only a rewrite can change them.
func (t Type) HasOldWeights() bool {
	return t.Kind == Text && !t.Revised && (t.Collation == "utf8mb4_0900_ai_ci" || t.Collation == "utf8mb4_unicode_ci")
}

// Weights names what orders a column's text, as package codec knows it.
func (t Type) Weights() string {
	if t.HasOldWeights() {
		return t.Collation + OldWeights
	}
	return Twin(t.Collation)
}

// WithOldWeights returns the table as a release before 0.5.0 would have made it.
func (t *Table) WithOldWeights() *Table {
	old := t.Clone()
	for i := range old.Columns {
		old.Columns[i].Type.Revised = false
	}
	return old
}

// Revise returns the type that a new column gets.
func (t Type) Revise() Type {
	t.Revised = t.Revised || t.HasOldWeights()
	return t
}

// Widens reports whether t holds every value of old, stored in the same bytes.
func (t Type) Widens(old Type) bool {
	if t.Kind != old.Kind || t.Collation != old.Collation || t.Bit != old.Bit || t.Places != old.Places || t.Digits < old.Digits {
		return false
	}
	switch t.Kind {
	case Int:
		if t.Bit { // more bytes would be another string
			return t.Bits >= old.Bits && (t.Bits+7)/8 == (old.Bits+7)/8
		}
		return t.Unsigned == old.Unsigned && t.Bits >= old.Bits || !t.Unsigned && t.Bits > old.Bits
	case Decimal:
		return t.Scale == old.Scale && t.Precision >= old.Precision
	case Text, Binary:
		if t.Fixed {
			// BINARY pads its values, and CHAR trims what a VARCHAR keeps.
			return old.Fixed && (t.Length == old.Length || t.Kind == Text && t.Length > old.Length)
		}
		if t.Large {
			return t.Length >= old.maxBytes()
		}
		return t.Length >= old.Length
	case Enum:
		return len(t.Labels) >= len(old.Labels) && slices.Equal(t.Labels[:len(old.Labels)], old.Labels)
	default:
		return t.Bits >= old.Bits && t.Scale >= old.Scale
	}
}

// Largest is the highest value of an Int.
func (t Type) Largest() uint64 {
	if t.Unsigned {
		return math.MaxUint64 >> (64 - t.Bits)
	}
	return math.MaxInt64 >> (64 - t.Bits)
}

// LargestFloat is the highest value of a Float, before it is narrowed to 32 bits.
func (t Type) LargestFloat() float64 {
	largest := math.MaxFloat64
	if t.Bits == 32 {
		largest = math.MaxFloat32
	}
	if t.Places > 0 {
		largest = min(largest, math.Pow10(t.Digits-t.Places)-1/math.Pow10(t.Places))
	}
	return largest
}

func (t Type) maxBytes() int64 {
	if t.Kind == Text && !t.Large {
		return t.Length * int64(CharacterBytes(t.Collation))
	}
	return t.Length
}

// String spells the type as SQL does, for messages.
func (t Type) String() string {
	if t.Bit {
		return fmt.Sprintf("BIT(%d)", t.Bits)
	}
	name := strings.ToUpper(string(t.Kind))
	switch t.Kind {
	case Int:
		name = map[int]string{8: "TINY", 16: "SMALL", 24: "MEDIUM", 64: "BIG"}[t.Bits] + name
	case Float:
		if t.Bits == 64 {
			name = "DOUBLE"
		}
		if t.Places > 0 {
			name = fmt.Sprintf("%s(%d,%d)", name, t.Digits, t.Places)
		}
	case Decimal:
		name = fmt.Sprintf("%s(%d,%d)", name, t.Precision, t.Scale)
	case Text, Binary:
		name = t.stringName()
	case Enum:
		name += "('" + strings.Join(t.Labels, "','") + "')"
	default:
		if t.Scale > 0 {
			name = fmt.Sprintf("%s(%d)", name, t.Scale)
		}
	}
	if t.Unsigned {
		name += " UNSIGNED"
	}
	if t.Collation != "" {
		name += " COLLATE " + t.Collation
	}
	return name
}

func (t Type) stringName() string {
	short, large := "CHAR", "TEXT"
	if t.Kind == Binary {
		short, large = "BINARY", "BLOB"
	}
	switch {
	case t.Large:
		return map[int64]string{1<<8 - 1: "TINY", 1<<24 - 1: "MEDIUM", 1<<32 - 1: "LONG"}[t.Length] + large
	case t.Fixed:
		return fmt.Sprintf("%s(%d)", short, t.Length)
	default:
		return fmt.Sprintf("VAR%s(%d)", short, t.Length)
	}
}
