package plan

import (
	"iter"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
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
	target := r.Target()
	return func(yield func(loaded.Read) bool) {
		for file := range contents {
			values := target.ValuesTaken(file.Object.URL, file.FromFolders)
			if !yield(loaded.Read{Object: file.Object, File: file.File, Number: file.Number, Set: set, Original: original, FolderValues: values}) {
				return
			}
		}
	}, nil
}
