package format

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"strings"

	"bulkhead/internal/base/fault"
)

// The values of the compression option.
const (
	gzipCompression = "gzip"
	zstdCompression = "zstd"
	noCompression   = "none"
)

// compressions lists what files are packed with, whether or not it is read here.
var compressions = []struct {
	name            string
	endings, magics []string
}{
	{gzipCompression, []string{".gz", ".gzip"}, []string{"\x1f\x8b\x08"}},
	{zstdCompression, []string{".zst", ".zstd"}, []string{"\x28\xb5\x2f\xfd", "\x50\x2a\x4d\x18"}},
	{"bzip2", []string{".bz2", ".bzip2"}, nil},
	{"xz", []string{".xz"}, []string{"\xfd7zXZ\x00"}},
	{"LZMA", []string{".lzma", ".lz"}, []string{"\x5d\x00\x00", "LZIP\x01"}},
	{"Snappy", []string{".snappy", ".sz", ".s2"}, []string{"\xff\x06\x00\x00", "\x82SNAPPY\x00"}},
	{"LZ4", []string{".lz4"}, []string{"\x04\x22\x4d\x18", "\x02\x21\x4c\x18", "LZ4Block"}},
	{"LZO", []string{".lzo", ".lzo_deflate"}, []string{"\x89LZO\x00"}},
	{"zlib", []string{".deflate", ".raw_deflate", ".zlib", ".zz"}, nil},
	{"Brotli", []string{".br", ".brotli"}, nil},
	{"compress", []string{".z"}, []string{"\x1f\x9d\x90"}},
	{"zip", []string{".zip"}, []string{"PK\x03\x04"}},
	{"7-Zip", []string{".7z"}, []string{"7z\xbc\xaf\x27\x1c"}},
	{"RAR", []string{".rar"}, []string{"Rar!\x1a\x07"}},
	{"tar", []string{".tar", ".tgz"}, nil},
}

func decompresses(compression string) bool {
	return compression == gzipCompression || compression == zstdCompression
}

// unreadCompression explains what was found, perhaps inside a compression that is read.
func unreadCompression(found, inside string) string {
	if inside != "" {
		found += " inside " + inside
	}
	return "the file is packed with " + found + ", and the only compression that can be read is one layer of gzip or Zstandard"
}

// endings says what a name shows, which may be nothing.
func endings(url string) (kind Kind, compression string) {
	ending := path.Ext(url)
	if compression = compressionByEnding[strings.ToLower(ending)]; compression != "" {
		ending = path.Ext(strings.TrimSuffix(url, ending))
	}
	return kinds[strings.ToLower(strings.TrimPrefix(ending, "."))], compression
}

var compressionByEnding = func() map[string]string {
	names := map[string]string{}
	for _, c := range compressions {
		for _, ending := range c.endings {
			names[ending] = c.name
		}
	}
	return names
}()

// WithoutCompression takes the ending of a compression off a name.
func WithoutCompression(url string) string {
	if _, compression := endings(url); compression != "" {
		return strings.TrimSuffix(url, path.Ext(url))
	}
	return url
}

// MayBePacked reports whether a file's size says nothing of its content.
func MayBePacked(url string) bool {
	kind, compression := endings(url)
	return compression != "" || kind == "" || kind == Avro
}

// HasEnding reports whether a name ends as a file of rows does.
func HasEnding(name string) bool {
	kind, compression := endings(name)
	return kind != "" || compression != ""
}

// fileType applies the options to a name's ending. Compression is empty, gzipCompression or zstdCompression.
func (d Dialect) fileType(url string) (kind Kind, compression string, err error) {
	kind, compression = endings(url)
	kind, compression = cmp.Or(d.Kind, kind), cmp.Or(d.Compression, compression)
	switch {
	case kind.IsLake():
		return Parquet, "", nil
	case kind == Parquet || kind == Avro: // in part.gz.parquet and part.parquet.gz alike, it is the pages that are compressed
		return kind, "", nil
	case compression == noCompression:
		compression = ""
	case compression != "" && !decompresses(compression):
		return "", "", fault.New(fault.BadInput, "%s: %s", url, unreadCompression(compression, ""))
	}
	if kind == "" && strings.EqualFold(path.Ext(url), orcEnding) {
		return "", "", fault.New(fault.BadInput, "%s: %s", url, unreadORC)
	} else if kind == "" && d.Exporter != "" {
		kind = CSV
	} else if kind == "" {
		return "", "", fault.New(fault.BadInput, "%s: the name doesn't end in .csv, .tsv, .jsonl, .json, .parquet or .avro: narrow the pattern, "+
			"or give the format option or a dialect", url)
	}
	return kind, compression, nil
}

const orcEnding, unreadORC = ".orc", "the file is ORC, which cannot be read: export Parquet instead"

// isORC tells its magic from text that begins with those letters: the header of a chunk follows, or the magic ends the file too.
func isORC(top []byte) bool {
	rest, found := bytes.CutPrefix(top, []byte("ORC"))
	if !found || len(rest) < 3 {
		return false
	}
	isCompressedChunk := rest[2] == 0 && rest[0] != ',' && rest[0] != '\t' // its length takes three bytes
	return isCompressedChunk || bytes.HasSuffix(top[:len(top)-1], []byte("\x03ORC"))
}

// compressionOf names what a file that begins with top is packed with, or returns "".
func compressionOf(top []byte) string {
	for _, c := range compressions {
		for _, magic := range c.magics {
			if bytes.HasPrefix(top, []byte(magic)) {
				return c.name
			}
		}
	}
	at := func(offset int, text string) bool { return bytes.HasPrefix(top[min(offset, len(top)):], []byte(text)) }
	switch {
	case at(0, "BZh") && (at(4, "1AY&SY") || at(4, "\x17rE8P\x90")):
		return "bzip2"
	case at(257, "ustar\x00") || at(257, "ustar  \x00"):
		return "tar"
	case at(0, "x") && inflates(top):
		return "zlib"
	case isHadoopBlock(top):
		return "one of Hadoop's block codecs"
	}
	return ""
}

// inflates tries, since zlib's two first bytes may also be text.
func inflates(top []byte) bool {
	text, err := zlib.NewReader(bytes.NewReader(top))
	if err != nil {
		return false
	}
	const enough = 64 << 10
	_, err = io.CopyN(io.Discard, text, enough)
	return err == nil || errors.Is(err, io.EOF)
}

// isHadoopBlock looks for a block's length, and then that of its compressed bytes.
func isHadoopBlock(top []byte) bool {
	if len(top) <= 8 {
		return false
	}
	const largest = 256 << 10
	plain, packed := binary.BigEndian.Uint32(top), binary.BigEndian.Uint32(top[4:])
	return plain > 0 && plain <= largest && packed > 0 && packed <= 2*plain+32
}
