package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"bulkhead/internal/base/timeline"
)

func benchTimelineCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "timeline JOB LOG...",
		Short:   "Say where a job's time went, from its nodes' logs",
		Example: "  bulkhead bench timeline 12 cluster/logs/node-*.log",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			job, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return usagef("%q is not a job's number", args[0])
			}
			var records []timeline.Record
			for _, path := range args[1:] {
				more, err := readTimelines(path, job)
				if err != nil {
					return err
				}
				records = append(records, more...)
			}
			text, err := timeline.Report(records)
			if err == nil {
				_, err = io.WriteString(cmd.OutOrStdout(), text)
			}
			return err
		},
	}
}

func readTimelines(path string, job uint64) ([]timeline.Record, error) {
	log, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	records, err := timeline.Read(log, job)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return records, nil
}
