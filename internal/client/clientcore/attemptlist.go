package clientcore

// attemptList is a doubly linked list of attempts, oldest first. The zero value is empty.
type attemptList struct{ first, last *attempt }

func (l *attemptList) pushBack(a *attempt) {
	a.list, a.previous = l, l.last
	if l.last == nil {
		l.first = a
	} else {
		l.last.next = a
	}
	l.last = a
}

func (l *attemptList) remove(a *attempt) {
	if a.previous == nil {
		l.first = a.next
	} else {
		a.previous.next = a.next
	}
	if a.next == nil {
		l.last = a.previous
	} else {
		a.next.previous = a.previous
	}
	a.list, a.previous, a.next = nil, nil, nil
}
