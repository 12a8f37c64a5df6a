package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type version struct {
	// Version is the module version. Built from a checkout, it names the commit.
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
}

func getVersion() version {
	current := version{Version: "(unknown)", GoVersion: runtime.Version()}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		current.Version = info.Main.Version
	}
	return current
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		current := getVersion()
		if *isJSON {
			return printJSON(command.OutOrStdout(), current)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "zephyr %s (%s)\n", current.Version, current.GoVersion)
		return err
	}
	return command
}
