package loaded

import (
	"fmt"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/data/schema"
)

// cause is why an input is in doubt. Of several, a refusal names the first.
type cause uint8

const (
	loadedBefore cause = iota
	rebuilt
	incomplete
	otherWhere
	otherName
	sameLake
	lookalike
	otherEdition
	copied
	queriedSince
	reusedName
	formerName
	unrecordedCopy
	// predecessors has its whole message in What.
	predecessors
)

const (
	remedies     = "import such files with the option reload to add their rows, or with mark_loaded if the table has them" + onlyThose
	ifReused     = "add the option reused_names if its rows are all new, or else load it with replace_where in place of the earlier rows"
	declareFirst = "first import all the files that it holds with the option mark_loaded" + onlyThose + ", or add the option reload to load this one anyway"
	onlyThose    = " (name no new file with them, or it will never load)"
)

// Refuse words a clash among the Verdict's Relations.
func (v Verdict) Refuse(clash lineup.Clash, t *schema.Table, space schema.OriginSpace) error {
	d := v.Doubts[clash.Relation]
	if job, isOwn := space.JobOf(clash.Stored); isOwn && d.Exact {
		d.Job = job
	}
	refusal := v.explain(d, t)
	if clash.Key != "" {
		return fault.AboutStored(fault.New(fault.BadInput, "%s. One such row now has the primary key %s", refusal, clash.Key))
	}
	return fault.New(fault.BadInput, "%s", refusal)
}

func (v Verdict) explain(d Doubt, t *schema.Table) string {
	into := t.Name
	if v.Known > 1 {
		into += fmt.Sprintf(" (%d of the %d files were loaded before)", v.Known, v.Files)
	}
	switch d.Cause {
	case loadedBefore:
		return fmt.Sprintf("job %d already loaded %s into %s, and the table still holds rows of it: "+
			"add the option skip_loaded to leave such files out, or reload if their rows are wanted twice", d.Job, d.What, into)
	case incomplete:
		return fmt.Sprintf("job %d already loaded %s into %s, but some of its rows may have been lost or undone since, or never copied: "+
			"load it again with replace_where, or delete the rows that are left and add the option reload, "+
			"or import it alone with mark_loaded if they were meant to go", d.Job, d.What, into)
	case otherWhere:
		return fmt.Sprintf("job %d already loaded %s into %s under another WHERE, so the table may have some of its rows: %s", d.Job, d.What, into, remedies)
	case otherName:
		return fmt.Sprintf("job %d already loaded the bytes of %s into %s under another name: %s", d.Job, d.What, into, remedies)
	case sameLake:
		return fmt.Sprintf("job %d already loaded the table at %s into %s, and its rows could be stored twice: "+
			"load it with replace_where, or add the option reload if its rows are new or are wanted twice", d.Job, d.What, t.Name)
	case lookalike:
		return fmt.Sprintf("job %d already loaded the bytes of %s into %s, or a file with the same size and beginning: "+
			"add the option skip_loaded if that had the same name, or else %s", d.Job, d.What, into, remedies)
	case otherEdition:
		return fmt.Sprintf("job %d already loaded some rows of %s into %s, from a file that has since grown or changed: "+
			"load it with replace_where in place of those rows, or with reload beside them, or alone with mark_loaded to leave it out", d.Job, d.What, into)
	case reusedName:
		return fmt.Sprintf("job %d already loaded another file with the name of %s into %s, and the table may hold some of this one's rows under other keys: %s",
			d.Job, d.What, t.Name, ifReused)
	case formerName:
		return fmt.Sprintf("job %d loaded files into %s before 0.8.0, and its record cannot tell whether %s is one of them that has grown or changed: %s",
			d.Job, t.Name, d.What, ifReused)
	case unrecordedCopy:
		return fmt.Sprintf("table %s and %s, which may be the same, and no key would notice: "+
			"copy with replace_where, or add the option reload if they are others", t.Name, d.What)
	case predecessors:
		return d.What
	case rebuilt:
		return fmt.Sprintf("table %s took the name of one into which job %d had loaded %s, and has rows from a query of that one: %s",
			into, d.Job, d.What, remedies)
	case queriedSince:
		return fmt.Sprintf("job %d already loaded %s into %s, and a query has since inserted rows under new keys, which may be that file's: %s",
			d.Job, d.What, into, remedies)
	default:
		return fmt.Sprintf("table %s has already copied rows of %s, or loaded one of its files, and would store them twice: "+
			"copy with replace_where, or add the option reload if they are wanted twice", t.Name, d.What)
	}
}

func predatesLedger(t *schema.Table, url string, gap Gap) string {
	until, remedy := time.Unix(0, gap.UnknownUntil).UTC().Format(time.DateTime), remedies
	if !gap.Declared {
		remedy = declareFirst
	}
	if gap.OnlyQueries {
		return fmt.Sprintf("table %s took the name of one whose files it does not know, and has rows from a query, so it may already hold %s: %s", t.Name, url, remedy)
	}
	return fmt.Sprintf("table %s does not know which files it loaded before %s UTC, as after a restore, and may already hold %s: %s", t.Name, until, url, remedy)
}

func listedTwice(first, second string) string {
	return fmt.Sprintf("%s and %s are the same file, or have the same rows in part, and no key of the table would notice those a second time: "+
		"leave one out of the pattern, or add the option reload if its rows are wanted twice", first, second)
}
