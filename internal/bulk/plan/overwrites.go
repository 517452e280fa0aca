package plan

import (
	"strconv"
	"strings"
)

// Overwrites reports whether an import with some options, as they were given, replaces or removes stored rows.
func Overwrites(given map[string]string) bool {
	isDry, _ := strconv.ParseBool(given["dry_run"])
	return !isDry && (given["replace_where"] != "" || OnDuplicate(strings.ToLower(given["on_duplicate"])).Overwrites())
}
