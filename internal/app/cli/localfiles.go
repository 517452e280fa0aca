package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// localFiles finds the files of `import --local`, each once, before any is sent.
func localFiles(paths []string, stdin io.Reader) (files []sqlclient.File, err error) {
	var infos []os.FileInfo
	for _, path := range paths {
		var info os.FileInfo
		file := sqlclient.File{Name: source.StandardInput, Once: true, Open: func() (io.ReadCloser, error) { return io.NopCloser(stdin), nil }}
		if path != "-" {
			if file, info, err = localFile(path); err != nil {
				return nil, err
			}
		}
		if slices.ContainsFunc(files, func(other sqlclient.File) bool { return other.Name == file.Name }) {
			continue
		}
		// The cluster sees only two uploads, and identical files within one import are no second load.
		if i := slices.IndexFunc(infos, func(other os.FileInfo) bool { return os.SameFile(other, info) }); i >= 0 && info.Size() > 0 {
			return nil, usagef("%s and %s are one file, which would be loaded twice: leave one out", files[i].Name, file.Name)
		}
		files, infos = append(files, file), append(infos, info)
	}
	return files, nil
}

func localFile(path string) (none sqlclient.File, _ os.FileInfo, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil && (strings.Contains(path, "://") || strings.ContainsAny(path, "*?")):
		return none, nil, usagef("--local takes paths, so leave wildcards to the shell: %v", err)
	case os.IsNotExist(err):
		return none, nil, fault.New(fault.FilesMissing, "%w", err)
	case err != nil:
		return none, nil, err
	case info.IsDir():
		return none, nil, usagef("%s is a folder: name its files", path)
	}
	name, err := filepath.Abs(path)
	return sqlclient.File{Name: name, Once: !info.Mode().IsRegular(), Open: func() (io.ReadCloser, error) { return os.Open(path) }}, info, err
}

// refuseEmptyPipes is for an import with a label. A program that has failed leaves its pipe empty, and the import would
// use the label up for no rows.
func refuseEmptyPipes(files []sqlclient.File) {
	for i, file := range files {
		if !file.Once {
			continue
		}
		files[i].Open = func() (io.ReadCloser, error) {
			in, err := file.Open()
			return &pipe{ReadCloser: in, name: file.Name}, err
		}
	}
}

type pipe struct {
	io.ReadCloser
	name  string
	begun bool
}

func (p *pipe) Read(into []byte) (int, error) {
	n, err := p.ReadCloser.Read(into)
	if p.begun = p.begun || n > 0; !p.begun && errors.Is(err, io.EOF) {
		return 0, fault.New(fault.BadInput, "%s is empty, so its writer may have failed: to use the label for no rows, import an empty file", p.name)
	}
	return n, err
}
