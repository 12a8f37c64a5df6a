package sample

import (
	"os"
	"testing"
	"time"
)

func TestResult(t *testing.T) {
	t.Parallel()
	switch getResult() {
	case "wrong":
		t.Error("wrong result")
	case "seed":
		t.Error("seed 7: wrong result\nreplay: go test ./sample -run 'TestResult$' -seeds 1 -first-seed 7 -log")
	case "exit":
		os.Exit(3)
	}
}

func TestHangsUnlessCorrect(t *testing.T) {
	t.Parallel()
	if getResult() != "correct" {
		time.Sleep(time.Hour)
	}
}
