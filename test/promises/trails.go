package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Trails is the record of a round in which statements of every size append their marks to the same rows, so that a
// job which undoes a write shows. Each of the first groups is one row, and the last is all the others.
type Trails struct {
	Marks  []Mark
	Looks  []Look
	Others []Request
}

const groups, everyGroup = 4, -1

// Mark is a request that appends a text to the trails of a group's rows, or that replaces them with it.
type Mark struct {
	Request
	Group    int
	Mark     string
	Replaces bool
}

// Look is a snapshot of each group's distinct trails.
type Look struct {
	Request
	Trails [groups][]string
}

// Requests implements Record.
func (t *Trails) Requests() []Request {
	all := slices.Clone(t.Others)
	for _, mark := range t.Marks {
		all = append(all, mark.Request)
	}
	for _, look := range t.Looks {
		all = append(all, look.Request)
	}
	return all
}

// Judge implements Record.
func (t *Trails) Judge() []Finding {
	var found findings
	for _, request := range t.Requests() {
		if request.Outcome == Violation {
			request.Outcome = Surprise
		}
		found.judgeAlone(request)
	}
	for group := range groups {
		t.judgeGroup(group, &found)
	}
	return found
}

func (t *Trails) judgeGroup(group int, found *findings) {
	var events []porcupine.Operation
	var lines []string
	for _, mark := range t.Marks {
		if (mark.Group == group || mark.Group == everyGroup) && mark.Outcome != Retry && mark.Outcome != Aborted {
			events, lines = append(events, mark.operation(mark)), append(lines, mark.String())
		}
	}
	for _, look := range t.Looks {
		if trails := look.Trails[group]; len(trails) == 1 {
			events, lines = append(events, look.operation(trails[0])), append(lines, fmt.Sprint(look.Request, trails))
		} else if look.Outcome == Done {
			found.add(Partial, "group %d has the trails %q in %s", group, trails, look.Request)
		}
	}
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{""} }, Step: nextTrail}
	if porcupine.CheckOperationsTimeout(model.ToModel(), events, time.Minute) != porcupine.Ok {
		slices.Sort(lines)
		found.add(LostUpdate, "in group %d:\n%s", group, strings.Join(lines, "\n"))
	}
}

func nextTrail(trail, event, _ any) []any {
	mark, isMark := event.(Mark)
	switch {
	case !isMark && event != trail:
		return nil
	case mark.Replaces:
		return []any{mark.Mark}
	}
	return []any{trail.(string) + mark.Mark}
}
