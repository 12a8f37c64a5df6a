package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// This file models the replication of one store's durable position. It checks what the model of Raft assumes:
// a store that its holders admit has every frame of its log that it has ever called protected.
//
// Frames are numbered in the order of their creation, so a position is a frame's number, and a disk is a set of
// frames. A position that has been sent may reach any holder at any later time, also through another node.

const (
	maxHolderCount = 6

	violationForgottenFrame = "the holders admit a disk that lacks a protected frame"
)

type storeDisk struct {
	frames    bitSet
	lastFrame uint8
	// holders and previousHolders are the sets in the last record of the log. changeFrame has that record.
	holders, previousHolders bitSet
	changeFrame              uint8
}

type holderState struct {
	disk, image             storeDisk
	hasImage, hasRolledBack bool
	frameCount              uint8
	changeCount             uint8
	sentFrames              bitSet
	protectedFrames         bitSet

	// These last for one boot. responders have shown a position that the disk has reached.
	responders      bitSet
	ackedFrames     [maxHolderCount]uint8
	replicatedFrame uint8
	isRetired       bool

	heldFrames [maxHolderCount]uint8
	// The store counts lostHolders as lost for good. returnedHolders are those of them that run again with their disks.
	lostHolders, returnedHolders bitSet
}

type holderModel struct {
	// sets are the successive sets of holders. The first is on the initial disk.
	sets                                       []bitSet
	frameCount, maxLostCount, maxReturnedCount uint8

	// Each of these removes a rule.
	sendsBeforeCheck, skipsPreviousHolders, countsLostHoldersAtBoot, countsLostHoldersInWrites bool
	keepsHoldersWithoutProof, acknowledgesBeforeSync, writesToMinority                         bool
	// handsOverPositions gives every holder the highest position of any whenever one is lost. The product does not.
	handsOverPositions bool
	// colocatedHolders are rolled back together with the store.
	colocatedHolders bitSet
}

// getSets returns the holders and the previous holders.
func (m holderModel) getSets(s *holderState) [2]bitSet {
	if s.disk.changeFrame == 0 {
		return [2]bitSet{m.sets[0]}
	}
	return [2]bitSet{s.disk.holders, s.disk.previousHolders}
}

func (s *holderState) countResponses(set, responders bitSet) recovery.HolderTally {
	return recovery.HolderTally{Total: set.count(), Responded: (set & responders).count(), Lost: (set & s.lostHolders &^ responders).count()}
}

func (m holderModel) isChecked(s *holderState) bool {
	return m.hasQuorums(s) && (m.keepsHoldersWithoutProof || m.countsLostHoldersAtBoot || !m.mustGiveUpHolders(s))
}

func (m holderModel) mustGiveUpHolders(s *holderState) bool {
	holders := m.getSets(s)[0]
	return holders != 0 && !s.countResponses(holders, s.responders).HasMajority()
}

func (m holderModel) hasQuorums(s *holderState) bool {
	sets := m.getSets(s)
	return s.countResponses(sets[0], s.responders).HasQuorum() && s.countResponses(sets[1], s.responders).HasQuorum() ||
		m.countsLostHoldersAtBoot && hasMajorityWithLostHolders(s.countResponses(sets[0], s.responders))
}

func hasMajorityWithLostHolders(t recovery.HolderTally) bool {
	return t.Responded > 0 && 2*(t.Responded+t.Lost) > t.Total
}

func (m holderModel) isAdmitted(s *holderState) bool {
	return m.isChecked(s) && (m.countsLostHoldersAtBoot || s.countResponses(m.getSets(s)[0], s.responders).HasMajority())
}

func (m holderModel) visitSuccessors(s holderState, visit func(step, holderState)) {
	if s.isRetired {
		return
	}
	m.visitStoreSteps(s, visit)
	m.visitFaults(s, visit)
	sets := m.getSets(&s)
	for holder := range uint8(maxHolderCount) {
		switch next := s; {
		case !(sets[0] | sets[1]).contains(holder):
		case !(s.lostHolders &^ s.returnedHolders).contains(holder):
			m.visitHolderSteps(s, holder, visit)
		case s.returnedHolders.count() < int(m.maxReturnedCount):
			next.returnedHolders = s.returnedHolders.add(holder)
			visit(newStep("holder %d returns with its disk", holder), next)
		}
	}
}

func (s *holderState) writeFrame() {
	s.frameCount++
	s.disk.frames, s.disk.lastFrame = s.disk.frames.add(s.frameCount), s.frameCount
}

func (m holderModel) visitStoreSteps(s holderState, visit func(step, holderState)) {
	sets, isChecked := m.getSets(&s), m.isChecked(&s)
	if next := s; isChecked || m.sendsBeforeCheck {
		next.sentFrames = s.sentFrames.add(s.disk.lastFrame)
		visit(newStep("the store sends position %d", s.disk.lastFrame), next)
	}
	for frame := s.replicatedFrame + 1; frame <= s.disk.lastFrame; frame++ {
		if next := s; s.disk.frames.contains(frame) && m.isReplicated(&s, frame) {
			next.replicatedFrame, next.protectedFrames = frame, s.protectedFrames|s.disk.frames&(2<<frame-1)
			visit(newStep("the store calls position %d protected", frame), next)
		}
	}
	if s.frameCount == m.frameCount {
		return
	}
	next := s
	next.writeFrame()
	visit(newStep("the store syncs frame %d", next.frameCount), next)
	if !isChecked && m.hasQuorums(&s) {
		next.disk.holders, next.disk.previousHolders, next.disk.changeFrame = 0, cmp.Or(sets[1], sets[0]), next.frameCount
		visit(newStep("the store syncs frame %d, which gives up the holders", next.frameCount), next)
	} else if isChecked && sets[1] == 0 && int(s.changeCount)+1 < len(m.sets) {
		next.changeCount++
		next.disk.holders, next.disk.previousHolders, next.disk.changeFrame = m.sets[next.changeCount], sets[0], next.frameCount
		if m.skipsPreviousHolders {
			next.disk.previousHolders = 0
		}
		visit(newStep("the store syncs frame %d with the holders %06b", next.frameCount, uint8(next.disk.holders)), next)
	} else if sets[1] != 0 && s.replicatedFrame >= s.disk.changeFrame {
		next.disk.previousHolders = 0
		visit(newStep("the store syncs frame %d without the previous holders", next.frameCount), next)
	}
}

func (m holderModel) isReplicated(s *holderState, frame uint8) bool {
	var responders bitSet
	for holder, ackedFrame := range s.ackedFrames {
		if ackedFrame >= frame {
			responders = responders.add(uint8(holder))
		}
	}
	for _, set := range m.getSets(s) {
		tally := s.countResponses(set, responders)
		if m.writesToMinority {
			tally.Responded++
		}
		if !tally.HasQuorum() && (!m.countsLostHoldersInWrites || !hasMajorityWithLostHolders(tally)) {
			return false
		}
	}
	return true
}

func (m holderModel) visitHolderSteps(s holderState, holder uint8, visit func(step, holderState)) {
	held := s.heldFrames[holder]
	next := s
	next.isRetired = held != 0 && !s.disk.frames.contains(held)
	if !next.isRetired {
		next.responders = s.responders.add(holder)
		if m.isChecked(&s) {
			next.ackedFrames[holder] = max(s.ackedFrames[holder], held)
		}
	}
	visit(newStep("holder %d reports position %d", holder, held), next)
	for frame := held + 1; frame <= s.frameCount; frame++ {
		if next := s; s.sentFrames.contains(frame) {
			next.heldFrames[holder] = frame
			visit(newStep("holder %d syncs position %d", holder, frame), next)
		}
	}
	if next := s; m.acknowledgesBeforeSync {
		next.heldFrames[holder] = 0
		visit(newStep("holder %d loses power", holder), next)
	}
	if next := s; s.lostHolders.count() < int(m.maxLostCount) {
		next.lostHolders = s.lostHolders.add(holder)
		for other := range uint8(maxHolderCount) {
			if m.handsOverPositions && m.sets[0].contains(other) {
				next.heldFrames[other], next.responders = slices.Max(s.heldFrames[:]), 0 // An earlier answer does not count.
			}
		}
		if m.maxReturnedCount == 0 {
			next.heldFrames[holder] = 0 // Nothing reads it again, so this only merges states.
		}
		visit(newStep("holder %d is lost", holder), next)
	}
}

func (m holderModel) visitFaults(s holderState, visit func(step, holderState)) {
	rebooted := s
	rebooted.responders, rebooted.ackedFrames, rebooted.replicatedFrame = 0, [maxHolderCount]uint8{}, 0
	visit(newStep("the store reboots"), rebooted)
	if next := s; !s.hasImage && !s.hasRolledBack {
		next.image, next.hasImage = s.disk, true
		visit(newStep("the disk is copied"), next)
	} else if s.hasImage {
		rebooted.disk, rebooted.image, rebooted.hasImage, rebooted.hasRolledBack = s.image, storeDisk{}, false, true
		for holder := range uint8(maxHolderCount) {
			if m.colocatedHolders.contains(holder) {
				rebooted.heldFrames[holder] = 0
			}
		}
		visit(newStep("the store boots from the copy"), rebooted)
	}
}

func (m holderModel) findViolation(s holderState) string {
	if !s.isRetired && m.isAdmitted(&s) && s.protectedFrames&^s.disk.frames != 0 {
		return violationForgottenFrame
	}
	return ""
}

var (
	threeHolders, threeOtherHolders = newBitSet(0, 1, 2), newBitSet(1, 2, 3)
	fiveHolders, fiveOtherHolders   = newBitSet(0, 1, 2, 3, 4), newBitSet(1, 2, 3, 4, 5)
)

func TestHoldersExposeEveryOldDisk(t *testing.T) {
	t.Parallel()
	models := map[string]holderModel{
		"a wiped holder":                         {sets: []bitSet{threeHolders}, frameCount: 3, maxLostCount: 1},
		"two lost holders, of which one returns": {sets: []bitSet{threeHolders}, frameCount: 2, maxLostCount: 2, maxReturnedCount: 1},
		"new holders":                            {sets: []bitSet{threeHolders, threeOtherHolders}, frameCount: 2},
		"no holders":                             {sets: []bitSet{threeHolders, 0}, frameCount: 3},
	}
	if *isLarge {
		models = map[string]holderModel{
			"two of five holders are wiped":                  {sets: []bitSet{fiveHolders}, frameCount: 2, maxLostCount: 2},
			"three of five holders are lost, and two return": {sets: []bitSet{fiveHolders}, frameCount: 1, maxLostCount: 3, maxReturnedCount: 2},
			"new holders, two lost, of which one returns":    {sets: []bitSet{threeHolders, threeOtherHolders}, frameCount: 2, maxLostCount: 2, maxReturnedCount: 1},
			"new holders, one wiped":                         {sets: []bitSet{threeHolders, threeOtherHolders}, frameCount: 3, maxLostCount: 1},
			"five new holders":                               {sets: []bitSet{fiveHolders, fiveOtherHolders}, frameCount: 2},
		}
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) { requireSafety(t, model) })
	}
}

func TestHolderMutantsFail(t *testing.T) {
	t.Parallel()
	fixedSet := []bitSet{threeHolders}
	for name, model := range map[string]holderModel{
		"a position is sent before the check":   {sets: fixedSet, frameCount: 2, sendsBeforeCheck: true},
		"the previous holders are not told":     {sets: []bitSet{threeHolders, threeOtherHolders}, frameCount: 1, skipsPreviousHolders: true},
		"a lost holder counts at boot":          {sets: fixedSet, frameCount: 1, maxLostCount: 1, countsLostHoldersAtBoot: true},
		"a lost holder counts in a write":       {sets: fixedSet, frameCount: 1, maxLostCount: 1, maxReturnedCount: 1, countsLostHoldersInWrites: true},
		"an unproven store keeps its holders":   {sets: fixedSet, frameCount: 2, maxLostCount: 2, maxReturnedCount: 1, keepsHoldersWithoutProof: true},
		"a holder acknowledges before its sync": {sets: fixedSet, frameCount: 1, acknowledgesBeforeSync: true},
		"a minority protects a position":        {sets: fixedSet, frameCount: 1, writesToMinority: true},
		"a holder shares the store's machine":   {sets: fixedSet, frameCount: 1, colocatedHolders: newBitSet(0)},
	} {
		t.Run(name, func(t *testing.T) { assertViolation(t, model, violationForgottenFrame) })
	}
}

// A store could do with one of its remaining holders if those took over the positions of the lost ones. See journal/position-holders.md.
func TestHandOverOfPositionsIsSafeOnlyIfNoLostHolderReturns(t *testing.T) {
	t.Parallel()
	model := holderModel{sets: []bitSet{threeHolders}, frameCount: 2, maxLostCount: 1, countsLostHoldersAtBoot: true, handsOverPositions: true}
	requireSafety(t, model)
	model.maxReturnedCount = 1
	assertViolation(t, model, violationForgottenFrame)
}
