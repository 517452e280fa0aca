package schema

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Widens reports whether t holds every value of old, stored in the same bytes.
func (t Type) Widens(old Type) bool {
	if t.Kind != old.Kind || t.Collation != old.Collation {
		return false
	}
	switch t.Kind {
	case Int:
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

func (t Type) maxBytes() int64 {
	if t.Kind == Text && !t.Large {
		return t.Length * utf8.UTFMax
	}
	return t.Length
}

// String spells the type as SQL does, for messages.
func (t Type) String() string {
	name := strings.ToUpper(string(t.Kind))
	switch t.Kind {
	case Int:
		name = map[int]string{8: "TINY", 16: "SMALL", 24: "MEDIUM", 64: "BIG"}[t.Bits] + name
	case Float:
		if t.Bits == 64 {
			name = "DOUBLE"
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
