package admission

// Class is the priority of work. A lower value is served first, and shed last.
type Class uint8

const (
	// ClassControl is the work that keeps the cluster available.
	ClassControl Class = iota
	// ClassForeground is a request whose latency a user observes.
	ClassForeground
	// ClassBackground is work that may use only spare capacity.
	ClassBackground
	// ClassCount is the number of classes.
	ClassCount
)
