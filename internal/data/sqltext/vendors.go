package sqltext

import (
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// vendorsRemoval matches a comment that TiDB or MariaDB would run, also as Respell leaves it, with a clause that removes rows.
var vendorsRemoval = regexp.MustCompile(`(?is)^/\*[TM ]!.*?\b(ttl|(?:drop|truncate)\s+partition)\b`)

// IgnoredRemoval names a clause in another server's comment that would remove rows there, or returns "".
func IgnoredRemoval(text string, options sqlparser.ParserOptions) string {
	if !strings.Contains(text, "/*") {
		return ""
	}
	for t := range StatementTokens(text, options) {
		if t.Kind != CommentToken {
			continue
		} else if found := vendorsRemoval.FindStringSubmatch(t.Text); found != nil {
			return strings.ToUpper(strings.Join(strings.Fields(found[1]), " "))
		}
	}
	return ""
}
