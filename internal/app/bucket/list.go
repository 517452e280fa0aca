package bucket

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const pageSize = 1000

// Object is what a listing says of a file.
type Object struct {
	Key, ETag    string
	Size         int64
	LastModified time.Time
}

// Listing is one reply to ListObjectsV2.
type Listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Contents              []Object
	CommonPrefixes        []struct{ Prefix string }
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
}

// List answers a query about some objects, which are in the order of their keys.
func List(objects []Object, query url.Values) (l Listing) {
	prefix, delimiter, token := query.Get("prefix"), query.Get("delimiter"), query.Get("continuation-token")
	limit, _ := strconv.Atoi(query.Get("max-keys")) // 0 if there is none
	from, _ := slices.BinarySearchFunc(objects, max(prefix, query.Get("start-after")+"\x00", token), func(o Object, key string) int {
		return strings.Compare(o.Key, key)
	})
	last := token
	for _, o := range objects[from:] {
		rest, matches := strings.CutPrefix(o.Key, prefix)
		if !matches {
			break
		}
		name := o.Key
		folder, _, nested := strings.Cut(rest, delimiter)
		if nested = nested && delimiter != ""; nested {
			name = prefix + folder + delimiter
		}
		switch {
		case name <= last:
			continue
		case len(l.Contents)+len(l.CommonPrefixes) == min(cmp.Or(limit, pageSize), pageSize):
			l.IsTruncated, l.NextContinuationToken = true, last
			return l
		case nested:
			l.CommonPrefixes = append(l.CommonPrefixes, struct{ Prefix string }{name})
		default:
			l.Contents = append(l.Contents, o)
		}
		last = name
	}
	return l
}

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}
