package plan

import (
	"cmp"
	"fmt"
	"iter"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
)

// FileContent is what the tasks have found in one file.
type FileContent struct {
	Object source.Object
	content.File
	// Number is as in Task.Files.
	Number uint32
}

// Contents joins the pieces of each file, in the plan's order. It is whole once every task is confirmed and none has failed.
// It goes by the results as they are now, and may be gone through several times.
func (l *Results) Contents() iter.Seq[FileContent] {
	l = l.Clone()
	return func(yield func(FileContent) bool) {
		var file FileContent
		for task, r := range l.confirmed {
			for i, piece := range r.Contents.All {
				if l.continues(task) {
					file.Append(piece)
					continue
				}
				if file.Object.URL != "" && !yield(file) {
					return
				}
				file = FileContent{Object: l.tasks[task].Pieces[i].Object, File: piece, Number: l.tasks[task].Files[i]}
			}
		}
		if file.Object.URL != "" {
			yield(file)
		}
	}
}

// Reads adds what else a ledger knows files by. Original is as in Spec.
func (r *Recipe) Reads(contents iter.Seq[FileContent], original *content.Sum) (iter.Seq[loaded.Read], error) {
	set, formerSet, err := r.sets()
	if err != nil {
		return nil, err
	}
	target, constants, stored, samplesAll := r.Target(), r.constantsAsFolders(), r.storedFields(), !r.GivesKeys(true)
	mayEndAlike, assigned := r.mayEndAlike(), r.assignedValues()
	return func(yield func(loaded.Read) bool) {
		for file := range contents {
			read := loaded.Read{
				Object: file.Object, File: file.File, Number: file.Number, SamplesAll: samplesAll, MayEndAlike: mayEndAlike, Original: original,
				FolderValues: target.ValuesTaken(file.Object.URL, file.FromFolders&stored, true), Set: set, Assigned: assigned,
				FormerValues: target.ValuesTaken(file.Object.URL, file.FromFolders, false), FormerSet: formerSet, SetValues: constants,
			}
			if read.IsColumnar = r.Options.Dialect.KindOf(file.Object) == format.Parquet; !yield(read) {
				return
			}
		}
	}, nil
}

// mayEndAlike reports whether a file's last lines may be a footer, be dropped by WHERE, or be stored with its name.
func (r *Recipe) mayEndAlike() bool {
	storesName := func(a convert.Assignment) bool { return isAmong(a.Value.Reads, convert.SourceFile) }
	return r.Options.MaxBadRows != 0 || r.Transform != nil && (r.Transform.Where != nil || slices.ContainsFunc(r.Transform.Set, storesName))
}

// sets stand for the statement's SET, or are 0: the first as tables store it now, and the other as 0.8 did.
func (r *Recipe) sets() (current, former uint64, _ error) {
	if r.Transform == nil || r.Transform.Set == nil {
		return 0, 0, nil
	}
	set := slices.Clone(r.Transform.Set)
	for i := range set {
		set[i].Column = strings.ToLower(set[i].Column)
	}
	slices.SortStableFunc(set, func(a, b convert.Assignment) int { return strings.Compare(a.Column, b.Column) })
	current, err := hashOf(set)
	former, formerErr := hashOf([]any{r.Transform.Set, r.Connection})
	return current, former, cmp.Or(err, formerErr)
}

// storedFields has the content.FolderBit of each field that goes into a stored value. One that only WHERE reads tells no rows apart.
func (r *Recipe) storedFields() (bits uint64) {
	var assigned []string
	if r.Transform != nil {
		for _, a := range r.Transform.Set {
			assigned = append(assigned, a.Column)
		}
	}
	_, reads := r.Transform.Behind(assigned...)
	for slot, f := range r.fields() {
		isRead := func(name string) bool { return strings.EqualFold(name, convert.InputPrefix+f.name) }
		if r.loads(f) || slices.ContainsFunc(reads, isRead) {
			bits |= content.FolderBit(slot)
		}
	}
	return bits
}

var plainConstant = regexp.MustCompile(`^(-?[0-9.]+|'[^']*')$`)

var literals = regexp.MustCompile(`'(?:\\.|[^'\\])*'|\b[0-9.]+\b`)

// assignedValues spells SET as folders' values. Two assignments that read the file are known to give other values only if
// they differ in nothing but their constants, so the rest of such a one is part of its name.
func (r *Recipe) assignedValues() (spelling string) {
	if r.Transform == nil {
		return ""
	}
	for _, a := range r.Transform.Set {
		name, value := strings.ToLower(a.Column), a.Value.Text
		if len(a.Value.Reads) > 0 {
			name += fmt.Sprintf(" %x", literals.ReplaceAllString(value, ""))
		}
		if plainConstant.MatchString(value) {
			value = strings.Trim(value, "'")
		} else if variables, err := hashOf(a.Value.Variables); err == nil {
			value += fmt.Sprint(variables)
		}
		spelling += fmt.Sprintf("/%s=%q", name, value)
	}
	return spelling
}

// constantsAsFolders spells each of SET's constants, and all of them together, as the values of a file's folders.
func (r *Recipe) constantsAsFolders() (spellings []string) {
	if r.Transform == nil {
		return nil
	}
	var target format.Target
	var all string
	for _, a := range r.Transform.Set {
		if plainConstant.MatchString(a.Value.Text) {
			folder := url.PathEscape(a.Column) + "=" + url.PathEscape(strings.Trim(a.Value.Text, "'")) + "/"
			target.Columns, all = append(target.Columns, format.TargetColumn{Name: a.Column}), all+folder
			spellings = append(spellings, target.FolderValues(folder))
		}
	}
	if all == "" {
		return nil
	}
	return slices.Compact(append(spellings, target.FolderValues(all)))
}
