package plan

import (
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
)

// FileContent is what the tasks have found in one file.
type FileContent struct {
	Object source.Object
	content.File
}

// Contents joins the pieces of each file, in the plan's order. It is whole once every task is confirmed and none has failed.
func (l *Results) Contents() (files []FileContent) {
	for task, r := range l.confirmed {
		for i, piece := range r.Contents {
			if !l.continues(task) {
				files = append(files, FileContent{Object: l.tasks[task].Pieces[i].Object})
			}
			files[len(files)-1].Append(piece)
		}
	}
	return files
}
