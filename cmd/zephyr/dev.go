package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on loopback. Each store shares its process with a cache, unless
--caches asks for caches in processes of their own.

When the cluster serves, dev writes DIR/cluster.json and prints a line that
starts with "ready". Logs go to DIR/logs. A node that dies is not restarted;
cluster.json has its command. SIGINT or SIGTERM stops all nodes.

The same DIR resumes the same data and nodes. Higher counts add nodes.`,
		Args: cobra.NoArgs,
	}
	var options localcluster.Options
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "zephyr-data", "`DIR` for data and logs")
	flags.IntVar(&options.Port, "port", 7400, "HTTP port of the first cache; 0 picks a free port")
	flags.BoolVar(&options.TLS, "tls", false, "use mutual TLS, with certificates in DIR/certs")
	addClusterSizeFlags(command, &options)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return usageError{err}
		}
		options.OnExit = func(_ localcluster.Node, err error) {
			fmt.Fprintln(command.ErrOrStderr(), escapeMessage(err.Error()))
		}
		cluster, err := localcluster.Start(command.Context(), options)
		if err != nil {
			if command.Context().Err() != nil {
				return nil
			}
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "ready: endpoint %s, %d nodes listed in %s\n",
			cluster.Endpoints()[0], len(cluster.Nodes()), filepath.Join(options.Directory, "cluster.json"))
		<-command.Context().Done()
		return cluster.Stop()
	}
	return command
}
