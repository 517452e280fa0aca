package gateway

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// A value that is spelled inside a string or a comment could end it.
func TestValuesGoOnlyWhereTheParserSeesAPlaceholder(t *testing.T) {
	for text, want := range map[string]string{
		"SHOW IMPORT JOB ?":                   "SHOW IMPORT JOB  1 ",
		"x = ?, 'y?', `z?`, NOT ? FOR ?;":     "x =  1 , 'y?', `z?`, NOT  2  FOR  3 ;",
		`'\'?', 'é''?', ?`:                    `'\'?', 'é''?',  1 `,
		"/**/ ? /* ? */ -- ?\n # ?\n ?":       "/**/  1  /* ? */ -- ?\n # ?\n  2 ",
		"// don't\n x = 'why?' AND y = ?":     "// don't\n x = 'why?' AND y =  1 ",
		"/*! ? */ :named, 'no end to this ? ": "/*! ? */ :named, 'no end to this ? ",
	} {
		filled, _ := fill(text, strconv.Itoa)
		require.Equal(t, want, filled)
	}
}
