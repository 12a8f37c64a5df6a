package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

type version struct {
	// Version is the module version. Built from a checkout, it names the commit.
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	// SupportedVersion is the highest cluster version of this release.
	SupportedVersion clusterversion.Version `json:"supported_version"`
}

func getVersion() version {
	return version{Version: clusterversion.GetBuild(), GoVersion: runtime.Version(), SupportedVersion: clusterversion.Latest}
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		current := getVersion()
		if *isJSON {
			return printJSON(command.OutOrStdout(), current)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "zephyr %s (%s), up to cluster version %d\n", current.Version, current.GoVersion, current.SupportedVersion)
		return err
	}
	return command
}
