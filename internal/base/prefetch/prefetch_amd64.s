#include "textflag.h"

// The assembler has no mnemonic for PREFETCHW (AX).
#define PREFETCHW_AX BYTE $0x0f; BYTE $0x0d; BYTE $0x08

// func prefetchLines(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET

// func prefetchLinesExclusively(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchLinesExclusively(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHW_AX
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET
