package timezone

import (
	"regexp"
	"strings"
)

var word = regexp.MustCompile(`[a-z]+`)

// irregular are the words of zones' names that are not written with one capital, other than whole names in capitals.
var irregular = strings.Fields(`US GMT UTC UCT GB NZ CHAT IN ACT LHI NSW au es of McMurdo DumontDUrville ComodRivadavia BajaNorte BajaSur DeNoronha EasterIsland`)

// spellings returns the ways in which the zone database may write a name that is given in any case. Go cannot list its names.
func spellings(name string) []string {
	return []string{name, strings.ToUpper(name), word.ReplaceAllStringFunc(strings.ToLower(name), func(lower string) string {
		for _, spelled := range irregular {
			if strings.EqualFold(spelled, lower) {
				return spelled
			}
		}
		return strings.ToUpper(lower[:1]) + lower[1:]
	})}
}
