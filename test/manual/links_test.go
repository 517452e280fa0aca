// Package manual checks the project's documents.
package manual

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// The released manual is a part of the project, so its links resolve there too.
func TestLinksResolve(t *testing.T) {
	stage := t.TempDir()
	out, err := exec.Command("make", "-C", "../..", "manual", "STAGE="+stage).CombinedOutput()
	require.NoError(t, err, "%s", out)
	project := os.DirFS(stage)
	pages, err := fs.Glob(project, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	for _, page := range append(pages, "README.md", "CHANGELOG.md") {
		assert.Empty(t, brokenLinks(t, project, page), page)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	project := fstest.MapFS{
		"README.md": {Data: []byte("## From 0.6.0, `skip_loaded`\n```sh\n# A comment\n```\n")},
		"docs/a.md": {Data: []byte("# Top\n[ok](#top) [ok](../README.md#from-060-skip_loaded) [ok](../docs/) [ok](https://example.com) `[code](b.md)`\n" +
			"[no file](b.md) [no heading](#bottom) [in code](../README.md#a-comment)\n")},
	}
	require.Equal(t, []string{"b.md", "#bottom", "../README.md#a-comment"}, brokenLinks(t, project, "docs/a.md"))
}

// brokenLinks returns a page's links to files or headings that the project lacks.
func brokenLinks(t *testing.T, project fs.FS, page string) (broken []string) {
	for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, project, page), ""), -1) {
		if strings.Contains(match[1], "://") {
			continue
		}
		file, anchor, _ := strings.Cut(match[1], "#")
		target := page
		if file != "" {
			target = path.Join(path.Dir(page), file)
		}
		_, err := fs.Stat(project, target)
		if err != nil || anchor != "" && path.Ext(target) == ".md" && !hasAnchor(prose(t, project, target), anchor) {
			broken = append(broken, match[1])
		}
	}
	return broken
}

// hasAnchor spells each heading's anchor as GitHub does.
func hasAnchor(text, anchor string) bool {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

// prose returns a page without its blocks of code.
func prose(t *testing.T, project fs.FS, page string) string {
	text, err := fs.ReadFile(project, page)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}
