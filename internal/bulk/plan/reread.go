package plan

import (
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

// The rules of cluster version 8 give a few fields other values than those before. Only the tasks can tell whether a
// file has such a field, and any other keeps the keys that an earlier release gave it.

// onlyTrims matches an expression that drops the padding itself.
var onlyTrims = regexp.MustCompile("(?i)^(trim\\((both|leading) ' ' from |ltrim\\()`[^`]*`\\)$")

// passesNumber matches one that gives a number as its field has it, or computes with it.
var passesNumber = regexp.MustCompile("(?i)^(nullif\\(`[^`]*`, '[a-z]*'\\)|`[^`]*`( [-+*] \\d+)*)$")

// rulesOfKeys leaves out that step, since keysDiffer accounts for it.
func (r *Recipe) rulesOfKeys() int {
	if rules := FollowedRules(r.Rules); rules != Rules.At(8) {
		return rules
	}
	return Rules.At(7)
}

// keysDiffer reports whether some files may get other keys than releases up to 0.8 gave them, and whether those with the given fields do.
func (r *Recipe) keysDiffer(reread []format.Usage) (some, these bool) {
	key := namesOf(r.Table, r.Table.Indexes[0].Columns)
	assignments, reads := r.Transform.Behind(key...)
	// spaced are the fields whose padding can reach the key.
	spaced := slices.DeleteFunc(slices.Clone(key), r.ignoresSpaces)
	for _, a := range assignments { // the last comes first, so one that reads its own column puts that back
		spaced = slices.DeleteFunc(spaced, func(name string) bool { return strings.EqualFold(name, a.Column) })
		if !onlyTrims.MatchString(a.Value.Text) && (!r.ignoresSpaces(a.Column) || !passesNumber.MatchString(a.Value.Text)) {
			spaced = slices.DeleteFunc(append(spaced, a.Value.Reads...), r.ignoresSpaces)
		}
		some = some || !a.Value.IsInput && len(a.Value.Reads) > 0
	}
	these = slices.ContainsFunc(reread, func(u format.Usage) bool {
		name := strings.TrimPrefix(u.Column, convert.InputPrefix)
		return u.Convention == format.PaddingDropped && isAmong(spaced, name) || u.Convention == format.OnceMisread && isAmong(reads, name)
	})
	some = some || len(spaced) > 0 && r.Options.Dialect.MayDropPadding()
	return some, some && these
}

// ignoresSpaces is false for an input.
func (r *Recipe) ignoresSpaces(name string) bool {
	position, isColumn := r.Table.Column(name)
	return isColumn && !slices.Contains([]schema.Kind{schema.Text, schema.Binary, schema.Enum}, r.Table.Columns[position].Type.Kind)
}
