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
func (l *Results) Contents() (files []FileContent) {
	pieces := 0
	for _, task := range l.tasks {
		pieces += len(task.Pieces)
	}
	files = make([]FileContent, 0, pieces)
	for task, r := range l.confirmed {
		for i, piece := range r.Contents {
			if !l.continues(task) {
				files = append(files, FileContent{Object: l.tasks[task].Pieces[i].Object, Number: l.tasks[task].Files[i]})
			}
			files[len(files)-1].Append(piece)
		}
	}
	return files
}

// Reads adds what else a ledger knows files by. Original is as in Spec.
func (r *Recipe) Reads(contents []FileContent, original *content.Sum) (iter.Seq[loaded.Read], error) {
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
		for _, file := range contents {
			values := target.ValuesTaken(file.Object.URL, file.FromFolders)
			if !yield(loaded.Read{Object: file.Object, File: file.File, Number: file.Number, Set: set, Original: original, FolderValues: values}) {
				return
			}
		}
	}, nil
}
