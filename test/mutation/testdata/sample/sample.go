// Package sample is mutated by the tests of package mutation.
package sample

func getResult() string { return "correct" }
