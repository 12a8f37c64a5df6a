// Command fleet observes the machines of a benchmark that machine.sh runs, and summarizes its results.
package main

import (
	"fmt"
	"os"
)

func main() {
	err := fmt.Errorf("usage: %s monitor FLAG... | capacity DIRECTORY RUN | report [--save DIRECTORY] DIRECTORY", os.Args[0])
	if len(os.Args) > 1 {
		switch os.Args[1] {
		case "monitor":
			err = runMonitor(os.Args[2:])
		case "capacity":
			err = runCapacity(os.Args[2:], os.Stdout)
		case "report":
			err = runReport(os.Args[2:], os.Stdout)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
