package format

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/content"
)

func scans(first, end int) (lines []string) {
	for i := first; i < end; i++ {
		lines = append(lines, fmt.Sprintf("%d,\"parcel\n%d\"\n", i, i))
	}
	return lines
}

func contentOf(t *testing.T, name, text string, pieceSize int64) content.File {
	return input{name: name, content: text, columns: "id a", pieceSize: pieceSize}.read(t, t.TempDir()).content
}

func TestContentIsTheSameHoweverAFileIsCutOrCompressed(t *testing.T) {
	text := "id,a\n" + strings.Join(scans(0, 3000), "")
	whole := contentOf(t, "a.csv", text, 0)
	require.EqualValues(t, 3000, whole.Rows)
	require.Equal(t, xxh3.HashString(text[:min(len(text), content.HeadBytes)]), whole.Head)
	whole.Head = 0 // a task is never as short as these
	for _, pieceSize := range []int64{333, 9000} {
		require.Equal(t, whole, contentOf(t, "a.csv", text, pieceSize))
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	require.NoError(t, packer.Close())
	require.Equal(t, whole.Digest(), contentOf(t, "a.csv.gz", packed.String(), 0).Digest())
	require.Equal(t, whole.Digest(), contentOf(t, "misnamed.csv", packed.String(), 1000).Digest())
	require.NotEqual(t, whole.Digest(), contentOf(t, "a.csv", strings.Replace(text, "1500", "1501", 1), 0).Digest())
}

func TestAvroContentIgnoresTheRandomMarker(t *testing.T) {
	read := func(id, pieceSize int64) [16]byte {
		file := avroFile(t, `{"name":"id","type":"long"}`, slices.Repeat([]map[string]any{{"id": id}}, 500))
		return contentOf(t, "a.avro", file, pieceSize).Digest()
	}
	require.Equal(t, read(1, 0), read(1, 100))
	require.NotEqual(t, read(1, 0), read(2, 0))
}

func TestSamplesOfAFilesEditionsOverlap(t *testing.T) {
	sampleOf := func(lines []string) content.Sample {
		return contentOf(t, "a.csv", "id,a\n"+strings.Join(lines, ""), 4000).Sample
	}
	loaded := sampleOf(scans(1000, 2000))
	for edition, lines := range map[string][]string{
		"grown": scans(1000, 9000), "grown at its top": scans(0, 2000), "cut to one row": scans(1000, 1001),
		"changed at both ends": slices.Concat(scans(0, 9), scans(1009, 1990), scans(5000, 5009)),
	} {
		require.True(t, loaded.Overlaps(sampleOf(lines)), edition)
	}
	require.False(t, loaded.Overlaps(sampleOf(scans(2000, 3000))))
}

func TestStoredSamplesAreStable(t *testing.T) {
	require.Equal(t, []uint32{0x747c27e3}, contentOf(t, "a.csv", "id,a\n1,parcel\n", 0).Sample.First)
}
