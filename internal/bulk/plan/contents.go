package plan

import (
	"iter"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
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
	var set uint64
	if r.Transform != nil && r.Transform.Set != nil {
		encoded, err := wire.Marshal([]any{r.Transform.Set, r.Connection})
		if err != nil {
			return nil, err
		}
		set = xxh3.Hash(encoded)
	}
	target, constants := r.Target(), r.constantsAsFolders()
	return func(yield func(loaded.Read) bool) {
		for file := range contents {
			values := target.ValuesTaken(file.Object.URL, file.FromFolders)
			if !yield(loaded.Read{Object: file.Object, File: file.File, Number: file.Number, Set: set, SetValues: constants, Original: original, FolderValues: values}) {
				return
			}
		}
	}, nil
}

var plainConstant = regexp.MustCompile(`^(-?[0-9.]+|'[^']*')$`)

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
