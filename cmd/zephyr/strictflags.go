package main

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// rejectRepetition makes a second value of each named flag an error. pflag would keep only the last.
func rejectRepetition(command *cobra.Command, names ...string) {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		flag.Value = singleValue{flag.Value, flag}
	}
}

type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v singleValue) Set(text string) error {
	if v.flag.Changed {
		return errors.New("the flag must not be repeated")
	}
	return v.Value.Set(text)
}

// disableOctal makes the integer flags of command and its subcommands read 0100 as 100. pflag reads 64.
func disableOctal(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		disableOctal(subcommand)
	}
}

type decimalValue struct{ pflag.Value }

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}
