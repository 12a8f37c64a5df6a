package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/textinput"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "batch FILE",
		Short: "Execute up to 1,000 independent operations",
		Long: `Execute up to 1,000 independent operations, without atomicity or order.

FILE, or the standard input for "-", has the JSON request of the call Batch. The command
prints one row per operation, and exits with 1 if any has failed.`,
		Example: `  echo '{"operations":[{"delete":{"bucket":"clips","key":"a.mp4"}}]}' | zephyr batch -`,
		Args:    cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := readBatchRequest(arguments[0], command.InOrStdin())
		if err != nil {
			return err
		}
		setBatchIdentities(request, time.Now())
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.Batch, request)
		if err != nil {
			return err
		}
		rows, failureCount := newTable(command.OutOrStdout()), 0
		for index, result := range response.Results {
			if failure := result.GetError(); failure != nil {
				failureCount++
				if !endpoint.isJSON {
					rows.addRow(index, failure.Code, failure.Message)
				}
			} else if !endpoint.isJSON {
				rows.addRow(index, "ok", describeBatchResult(result))
			}
		}
		if err = rows.Flush(); endpoint.isJSON {
			err = printJSON(command.OutOrStdout(), response)
		}
		if err == nil && failureCount > 0 {
			err = fmt.Errorf("%d of %d operations failed", failureCount, len(response.Results))
		}
		return err
	}
	return command
}

func readBatchRequest(path string, input io.Reader) (*zephyrv1.BatchRequest, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	input, err := textinput.Decode(input)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(input, httpapi.MaxBatchBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > httpapi.MaxBatchBytes {
		return nil, newUsageError("%s is too large; the limit is %d bytes", path, httpapi.MaxBatchBytes)
	}
	request := &zephyrv1.BatchRequest{}
	if err := httpapi.DecodeJSON(bytes.TrimPrefix(text, []byte("\ufeff")), request); err != nil {
		return nil, newUsageError("%s is not a request of Batch: %v", path, err)
	}
	return request, nil
}

func describeBatchResult(result *zephyrv1.BatchResult) string {
	for _, object := range []*zephyrv1.Object{result.GetGet().GetObject(), result.GetPut().GetObject(), result.GetUpdate().GetObject(), result.GetDelete().GetDeleteMarker()} {
		if object != nil {
			return fmt.Sprintf("version %d, revision %d, size %d", object.Version, object.Revision, object.Size)
		}
	}
	return "deleted"
}
