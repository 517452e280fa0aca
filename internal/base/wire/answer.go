package wire

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"time"

	"bulkhead/internal/base/fault"
)

// answer is a response's body, watched for silence.
type answer struct {
	caller   context.Context
	call     context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	silence  time.Duration
	addr     string
	response *http.Response
}

// broken explains why the exchange ended early.
func (a *answer) broken(err error) error {
	if a.caller.Err() != nil {
		return a.caller.Err()
	}
	if cause := context.Cause(a.call); cause != nil {
		err = cause
	}
	// Not wrapped: a cut must never pass for io.EOF, or for the caller's own deadline.
	return fault.New(fault.Unavailable, "%w %s: %v", ErrUnreachable, a.addr, err)
}

func (a *answer) Read(p []byte) (int, error) {
	const mostPerWatch = 1 << 20 // the body's Read fills p if it can, which takes long on a slow link
	a.watchdog.Reset(a.silence)
	n, err := a.response.Body.Read(p[:min(len(p), mostPerWatch)])
	a.watchdog.Stop()
	switch {
	case errors.Is(err, io.EOF):
		if failure := handlerError(a.response.Trailer); failure != nil {
			return n, failure
		}
	case err != nil:
		err = a.broken(err)
	}
	return n, err
}

func (a *answer) Close() error {
	defer a.cancel(nil)
	return a.response.Body.Close()
}

func (a *answer) decode(resp any) error {
	defer func() { _ = a.Close() }()
	if a.response.ContentLength < 0 || a.response.ContentLength > maxMessage {
		return fault.New(fault.BadInput, "a response of %d bytes is over the limit of %d", a.response.ContentLength, maxMessage)
	}
	encoded := make([]byte, a.response.ContentLength)
	if _, err := io.ReadFull(a, encoded); err != nil {
		return err
	}
	return Unmarshal(encoded, resp)
}

func handlerError(fields http.Header) error {
	field := fields.Get(faultField)
	if field == "" {
		return nil
	}
	encoded, err := base64.StdEncoding.DecodeString(field)
	if err != nil {
		return err
	}
	failure := new(fault.Error)
	if err := Unmarshal(encoded, failure); err != nil {
		return err
	}
	return failure
}
