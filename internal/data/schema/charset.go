package schema

import (
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"bulkhead/internal/base/fault"
)

// All text is stored as UTF-8. The character sets utf8mb3 and ascii only hold fewer characters than utf8mb4.

// twins has the collations of those two, each with the one of utf8mb4 that orders its characters alike.
var twins = map[string]string{
	"utf8mb3_general_ci": "utf8mb4_general_ci", "utf8mb3_unicode_ci": "utf8mb4_unicode_ci", "utf8mb3_bin": "utf8mb4_bin",
	"ascii_general_ci": "utf8mb4_general_ci", "ascii_bin": "utf8mb4_bin",
}

// Twin returns the collation of utf8mb4 that stands for a narrower one in keys. It returns any other as it is.
func Twin(collation string) string {
	if twin, ok := twins[collation]; ok {
		return twin
	}
	return collation
}

// CharacterBytes is the most that a character takes under a column's collation.
func CharacterBytes(collation string) int {
	switch {
	case strings.HasPrefix(collation, "ascii_"):
		return 1
	case strings.HasPrefix(collation, "utf8mb3_"):
		return 3
	default:
		return utf8.UTFMax
	}
}

// Spells reports whether a collation's character set has all the characters of a valid text.
func Spells(collation, text string) bool {
	most := CharacterBytes(collation)
	return most == utf8.UTFMax || !strings.ContainsFunc(text, func(r rune) bool { return r > math.MaxUint16 || most == 1 && r > unicode.MaxASCII })
}

// convertedTo is t under another collation. As in MySQL, a TEXT grows so that it holds as many characters as before.
func (t Type) convertedTo(collation string) Type {
	if t.Large {
		needed := t.Length / int64(CharacterBytes(t.Collation)) * int64(CharacterBytes(collation))
		for t.Length < min(needed, math.MaxUint32) {
			t.Length = t.Length<<8 | 0xff
		}
	}
	t.Collation, t.Revised = collation, false
	return t.Revise()
}

// checkCharacters refuses a column that its character set cannot serve.
func (c Column) checkCharacters() error {
	t := c.Type
	if t.Kind == Text && !t.Large && t.maxBytes() > math.MaxUint16 {
		return fault.New(fault.BadInput, "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead",
			c.Name, math.MaxUint16/CharacterBytes(t.Collation)).WithCode(1074)
	}
	if !Spells(t.Collation, strings.Join(t.Labels, "")) {
		return fault.NotSupported("a label of '%s' with a character that %s lacks", c.Name, t.Collation)
	}
	return nil
}
