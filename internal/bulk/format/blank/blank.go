// Package blank tells the text that a failed command leaves in a pipe or a file from one that has a header or a row.
package blank

import "bytes"

// Longest bounds such a text. It allows for an empty gzip member, which has 20 bytes and the name of its file.
const Longest = 4096

// Is reports whether a text has only byte order marks and white space. NULs count too, since UTF-16's line ends have them.
func Is(text []byte) bool {
	if len(text) > Longest {
		return false
	}
	for _, mark := range []string{"\uFEFF", "\xff\xfe", "\xfe\xff"} {
		text = bytes.ReplaceAll(text, []byte(mark), nil)
	}
	return len(bytes.Trim(text, " \t\r\n\x00\x1a")) == 0
}
