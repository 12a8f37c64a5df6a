package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/control/bootstrap"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --stores HOST:PORT,...",
		Short: "Bootstrap a cluster, or a further cell, on empty stores",
		Long: `Bootstrap a cell on 3 or 5 running, empty stores. Their count is the cell's
replication factor. Without --join the cell starts a new cluster.

Repeating the command is safe: it completes an interrupted bootstrap, and changes
nothing in a running cell.`,
		Example: `  zephyr init --stores s1:7411,s2:7411,s3:7411 --certs-dir certs
  zephyr init --stores s4:7411,s5:7411,s6:7411 --certs-dir certs --join s1:7411`,
		Args: cobra.NoArgs,
	}
	var config bootstrap.Config
	flags := command.Flags()
	flags.StringSliceVar(&config.StoreAddresses, "stores", nil, "native `HOST:PORT,...` of the founding stores (required)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "native `HOST:PORT,...` of stores of the cluster to extend")
	certificateDirectory := flags.String("certs-dir", "", "use TLS with the admin certificate in `DIR`")
	timeout := flags.Duration("timeout", 30*time.Second, "how long to wait for the stores")
	isJSON := flags.Bool("json", false, "print JSON")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := config.Validate(); err != nil {
			return usageError{err}
		}
		if config.Credentials, err = adminclient.LoadCredentials(*certificateDirectory, certs.RoleAdmin); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		result, err := bootstrap.FoundCell(ctx, config)
		if err != nil {
			return err
		}
		clusterID := fmt.Sprintf("%016x", result.ClusterID)
		switch {
		case *isJSON:
			return printJSON(command.OutOrStdout(), map[string]any{"cluster_id": clusterID, "cell": result.Cell, "is_new": result.IsNew})
		case result.IsNew:
			fmt.Fprintf(command.OutOrStdout(), "initialized cell %d of cluster %s\n", result.Cell, clusterID)
		default:
			fmt.Fprintf(command.OutOrStdout(), "cell %d of cluster %s is already initialized\n", result.Cell, clusterID)
		}
		return nil
	}
	return command
}
