package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newScatterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scatter < BOUNDARIES",
		Short: "Split a key span and spread it over all cells, before a bulk load",
		Long: `Start a range at each BUCKET/KEY on standard input, one per line, and assign the
ranges to the cells round-robin in key order. The highest key ends the last range.
Quote a key that ends with white space, as "zephyr ranges" does.

Use it while the span is empty: existing keys may be copied several times.
Repeating the command is safe, and completes an interrupted run.`,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, 10*time.Minute, certs.RoleAdmin)
	command.Flags().Lookup("timeout").Usage = "time limit of the whole command"

	command.RunE = func(command *cobra.Command, _ []string) error {
		boundaries, err := readBoundaries(command.InOrStdin())
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), endpoint.timeout)
		defer cancel()
		cells, err := adminclient.ListCells(ctx, endpoint.admin)
		if err != nil {
			return err
		}
		admin := &adminclient.RefusalSkipper{AdminServiceClient: endpoint.admin}
		rangeCount, err := adminclient.Scatter(ctx, admin, boundaries, cells)
		if err != nil {
			return err
		}
		cells = slices.DeleteFunc(cells, func(cell uint32) bool {
			refusal := admin.GetRefusal(cell)
			if refusal != nil {
				fmt.Fprintf(command.ErrOrStderr(), "left out cell %d: %v\n", cell, refusal)
			}
			return refusal != nil
		})
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), map[string]int{"range_count": rangeCount, "cell_count": len(cells)})
		}
		fmt.Fprintf(command.OutOrStdout(), "scattered %d ranges over %d cells\n", rangeCount, len(cells))
		return nil
	}
	return command
}
