package admission

import "iter"

// node is an element of a list.
type node[V any] struct {
	next  *node[V]
	value V
}

// list is a singly linked list. The zero value is empty.
type list[V any] struct{ first, last *node[V] }

func (l *list[V]) pushBack(n *node[V]) {
	if l.first == nil {
		l.first = n
	} else {
		l.last.next = n
	}
	l.last = n
}

func (l *list[V]) popFront() *node[V] {
	n := l.first
	l.first, n.next = n.next, nil
	return n
}

// prepend moves all nodes of other to the front of l.
func (l *list[V]) prepend(other *list[V]) {
	if other.first == nil {
		return
	}
	if l.first == nil {
		l.last = other.last
	}
	other.last.next, l.first = l.first, other.first
	*other = list[V]{}
}

func (l *list[V]) iterateValues() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for n := l.first; n != nil && yield(&n.value); {
			n = n.next
		}
	}
}

// filterNodes passes each node to isKept once, in order. isKept may reuse a node for which it returns false.
func (l *list[V]) filterNodes(isKept func(*node[V]) bool) {
	var kept list[V]
	for l.first != nil {
		if n := l.popFront(); isKept(n) {
			kept.pushBack(n)
		}
	}
	*l = kept
}

// nodePool holds unused nodes, whose values are zero.
type nodePool[V any] struct{ first *node[V] }

func (p *nodePool[V]) takeNode() *node[V] {
	n := p.first
	if n == nil {
		return new(node[V])
	}
	p.first, n.next = n.next, nil
	return n
}

func (p *nodePool[V]) putNode(n *node[V]) {
	*n = node[V]{}
	n.next, p.first = p.first, n
}
