package clientcore

import "google.golang.org/protobuf/types/known/timestamppb"

// allocation holds an operation and its copy of the request in one heap object.
type allocation[Body, Request any] struct {
	operation   Operation
	body        Body
	request     Request
	firstSentAt timestamppb.Timestamp
	freeList    *freeList[Body, Request]
}

// recycle keeps a for reuse. Its operation must have finished.
func (a *allocation[Body, Request]) recycle() {
	list := a.freeList
	*a = allocation[Body, Request]{}
	*list = append(*list, a)
}

// freeList holds zeroed allocations, at most as many as were once outstanding.
type freeList[Body, Request any] []*allocation[Body, Request]

func (l *freeList[Body, Request]) take() (a *allocation[Body, Request]) {
	if last := len(*l) - 1; last >= 0 {
		a, *l = (*l)[last], (*l)[:last]
	} else {
		a = &allocation[Body, Request]{}
	}
	a.freeList, a.operation.allocation = l, a
	return a
}
