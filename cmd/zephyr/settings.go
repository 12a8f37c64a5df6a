package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newSettingsCommand() *cobra.Command {
	command := newCommandGroup("settings", "List or change the cluster-wide settings", newListSettingsCommand(),
		newChangeSettingCommand("set NAME VALUE", "Set a setting on all nodes", 2),
		newChangeSettingCommand("reset NAME", "Return a setting to the stores' flag, or else to its default", 1))
	command.Long = command.Short + `.

A change takes effect within seconds, without a restart. A setting that is set
overrides the stores' flag of the same name.`
	return command
}

func newListSettingsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show every setting", Args: cobra.NoArgs}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListSettings, &zephyrv1.ListSettingsRequest{})
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(command.OutOrStdout(), response)
		}
		rows := newTable(command.OutOrStdout())
		rows.addRow("NAME", "VALUE", "DEFAULT", "DESCRIPTION")
		for _, setting := range response.Settings {
			rows.addRow(setting.Name, cmp.Or(setting.Value, "-"), cmp.Or(setting.DefaultValue, "-"), setting.Description)
		}
		return rows.Flush()
	}
	return command
}

func newChangeSettingCommand(usage, description string, argumentCount int) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: description, Args: cobra.ExactArgs(argumentCount)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change := &zephyrv1.ChangeSettingRequest{Name: arguments[0]}
		if len(arguments) > 1 {
			change.Value = &arguments[1]
		}
		if _, err := settings.Validate(change); err != nil {
			return usageError{err}
		}
		// A cache that was paused could read the revision after this command has timed out, and undo a later change.
		current, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListSettings, &zephyrv1.ListSettingsRequest{})
		if err != nil {
			return err
		}
		change.IfRevision = &current.Revision
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ChangeSetting, change)
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(command.OutOrStdout(), response)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s is %s\n", change.Name, quoteIfUnsafe(cmp.Or(response.Setting.GetValue(), "reset")))
		return err
	}
	return command
}
