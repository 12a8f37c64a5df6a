// Package model checks the protocols that keep a range safe against an old disk, by visiting every state of
// small models. It has only tests. Each rule of a model has a mutant, for which the checker must find a violation.
//
//	go test ./test/model                      # seconds
//	go test ./test/model -timeout 0 -large -v # minutes, and several GB of memory
//
// journal/position-holders.md compares the designs.
package model
