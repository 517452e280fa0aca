package bench

import "fmt"

// Costs are what a job asked of the object store and sent between members. Unlike its time, they hardly depend on the machine.
// The members' include whatever ran beside the job. Those that were not counted are 0.
type Costs struct {
	Requests        int64   `json:"store_requests,omitempty"`
	RequestsPerFile float64 `json:"store_requests_per_file,omitempty"`
	// The rest are for each row, or for each million.
	RequestsPerMillion float64 `json:"store_requests_per_million_rows,omitempty"`
	StoreBytes         float64 `json:"store_bytes_per_row,omitempty"`
	CallsPerMillion    float64 `json:"calls_per_million_rows,omitempty"`
	MessagesPerMillion float64 `json:"messages_per_million_rows,omitempty"`
	MemberBytes        float64 `json:"member_bytes_per_row,omitempty"`
}

func costsOf(job Job, before, after usage) Costs {
	per := func(count, units int64, times float64) float64 {
		if units == 0 {
			return 0
		}
		return round(float64(count) * times / float64(units))
	}
	requests, sent := after.requests-before.requests, after.sent.Plus(-1, before.sent)
	return Costs{
		Requests: requests, RequestsPerFile: per(requests, job.Files, 1), RequestsPerMillion: per(requests, job.Rows, 1e6),
		StoreBytes:      per(after.storeBytes-before.storeBytes, job.Rows, 1),
		CallsPerMillion: per(sent.Calls, job.Rows, 1e6), MessagesPerMillion: per(sent.Messages, job.Rows, 1e6), MemberBytes: per(sent.Bytes, job.Rows, 1),
	}
}

func (c Costs) String() (s string) {
	if c.Requests > 0 {
		s = fmt.Sprintf("%.2f requests a file, %.0f bytes read a row; ", c.RequestsPerFile, c.StoreBytes)
	}
	if c.MemberBytes > 0 {
		s += fmt.Sprintf("%.0f messages a million rows, %.0f bytes sent a row", c.MessagesPerMillion, c.MemberBytes)
	}
	return s
}
