#include "go_asm.h"
#include "textflag.h"

// AVX-512 versions of the functions in kernels.go. Loads and stores of vectors are masked to the
// bytes that they need. Only Z16 to Z31 are used, so no VZEROUPPER is necessary.

// MASK sets AX to min(count, 64) and the lowest AX bits of k. It overwrites DX.
#define MASK(count, k) \
	MOVL    $64, AX;    \
	CMPQ    count, AX;  \
	CMOVQLT count, AX;  \
	MOVQ    $-1, DX;    \
	BZHIQ   AX, DX, DX; \
	KMOVQ   DX, k

// COPY copies CX bytes from SI to DI and advances DI. It overwrites AX, CX, DX and SI.
#define COPY(loop) \
loop:                         \
	MASK(CX, K1);             \
	VMOVDQU8.Z (SI), K1, Z16; \
	VMOVDQU8   Z16, K1, (DI); \
	ADDQ       AX, SI;        \
	ADDQ       AX, DI;        \
	SUBQ       AX, CX;        \
	JNZ        loop

// FIND_CODES_ABOVE_GAP sets K3 for the codes in Z16 above the gap at AX, and Z18 to the gap's length.
#define FIND_CODES_ABOVE_GAP \
	VPBROADCASTQ gap_codeBias(AX), Z18; \
	VPADDB       Z16, Z18, Z18;         \
	VPMOVB2M     Z18, K3;               \
	VPBROADCASTB gap_length(AX), Z18

// func expandSegmentsVector(text, page *byte, segments *segment, row int) (index, length int)
TEXT ·expandSegmentsVector(SB), NOSPLIT, $0-48
	MOVQ text+0(FP), DI
	MOVQ page+8(FP), R8
	MOVQ segments+16(FP), BX
	MOVQ row+24(FP), R9
	XORL R10, R10            // the index of the segment at BX
	JMP  literal

next:
	ADDQ $segment__size, BX
	INCQ R10

literal:
	MOVQ segment_literalLength(BX), CX
	MOVQ segment_literalOffset(BX), SI
	ADDQ R8, SI
	CMPQ CX, $const_wordBytes
	JGT  copyLiteral
	MOVQ (SI), AX
	MOVQ AX, (DI)
	ADDQ CX, DI
	JMP  column
	COPY(copyLiteral)

column:
	CMPB segment_kind(BX), $const_kindFixed
	JEQ  fixed
	CMPB segment_kind(BX), $const_kindNumber
	JEQ  number
	CMPB segment_kind(BX), $const_kindScattered
	JEQ  fixed
	SUBQ text+0(FP), DI
	MOVQ R10, index+32(FP)
	MOVQ DI, length+40(FP)
	RET

#define DISTANCES (segment_number+numberDecoder_distances)

number:
	MOVQ  (DISTANCES+packedArray_width)(BX), CX
	IMULQ R9, CX
	ADDQ  (DISTANCES+packedArray_bitOffset)(BX), CX
	MOVQ  CX, SI
	SHRQ  $3, SI
	ANDL  $7, CX
	SHRXQ CX, (R8)(SI*1), AX
	ANDQ  (DISTANCES+packedArray_mask)(BX), AX
	IMULQ (segment_number+numberDecoder_unit)(BX), AX
	ADDQ  (segment_number+numberDecoder_minimum)(BX), AX
	MOVQ  $0x7f7f7f7f7f7f7f7f, R11

varint:
	PDEPQ R11, AX, DX
	SHRQ  $const_maxUnalignedWidth, AX
	JZ    lastWord
	MOVQ  $0x8080808080808080, CX
	ORQ   CX, DX
	MOVQ  DX, (DI)
	ADDQ  $8, DI
	JMP   varint

lastWord:
	// All bytes below the highest one that is not zero get a continuation bit.
	MOVQ   DX, CX
	ORQ    $1, CX
	LZCNTQ CX, CX
	XORL   $63, CX
	NOTQ   R11
	BZHIQ  CX, R11, R11
	ORQ    R11, DX
	MOVQ   DX, (DI)
	SHRL   $3, CX
	LEAQ   1(DI)(CX*1), DI
	JMP    next

fixed:
	MOVQ  (segment_fixed+fixedDecoder_rowBits)(BX), R11
	IMULQ R9, R11
	ADDQ  (segment_fixed+fixedDecoder_bitOffset)(BX), R11
	MOVQ  R11, SI
	SHRQ  $3, SI
	ADDQ  R8, SI
	MOVQ  (segment_fixed+fixedDecoder_length)(BX), CX
	MOVQ  (segment_symbols+alphabet_width)(BX), R12
	CMPQ  R12, $const_binaryWidth
	JNE   ascii
	CMPB  segment_kind(BX), $const_kindScattered
	JEQ   loadBinary
	COPY(copyBinary)
	JMP   next

loadBinary:
	MASK(CX, K1)
	VMOVDQU8.Z (SI), K1, Z17
	JMP        scatter

ascii:
	ANDL         $7, R11                         // the bit offset of the first code at SI
	VPBROADCASTQ R11, Z20
	IMUL3Q       $vectorLanes__size, R12, R13
	LEAQ         ·vectorLanesByWidth(SB), AX
	ADDQ         AX, R13

unpack:
	MASK(CX, K1)
	IMULQ          R12, AX
	LEAQ           7(AX)(R11*1), AX
	SHRL           $3, AX
	MOVQ           $-1, DX
	BZHIQ          AX, DX, DX
	KMOVQ          DX, K2
	VMOVDQU8.Z     (SI), K2, Z16
	VMOVDQU8       vectorLanes_spreadIndexes(R13), Z17
	VPERMB         Z16, Z17, Z16
	VPSRLVQ        Z20, Z16, Z16
	VMOVDQU8       vectorLanes_codeOffsets(R13), Z17
	VPMULTISHIFTQB Z16, Z17, Z16
	VPANDQ         vectorLanes_codeMasks(R13), Z16, Z16
	VPBROADCASTQ   (segment_symbols+alphabet_lowest)(BX), Z17
	VPADDB         Z16, Z17, Z17
	LEAQ           (segment_symbols+alphabet_gaps)(BX), AX
	MOVQ           (segment_symbols+alphabet_gapCount)(BX), DX

addGap:
	DECQ   DX
	JS     store
	FIND_CODES_ABOVE_GAP
	VPADDB Z18, Z17, K3, Z17
	ADDQ   $gap__size, AX
	JMP    addGap

store:
	CMPB     segment_kind(BX), $const_kindScattered
	JEQ      scatter
	VMOVDQU8 Z17, K1, (DI)
	LEAQ     (SI)(R12*8), SI
	ADDQ     $64, DI
	SUBQ     $64, CX
	JG       unpack
	ADDQ     CX, DI
	JMP      next

scatter:
	// Z17 has all symbols of the row.
	KMOVQ       (segment_scattered+scatteredDecoder_isVarying)(BX), K1
	KMOVQ       (segment_scattered+scatteredDecoder_isConstant)(BX), K2
	MOVQ        (segment_scattered+scatteredDecoder_constantsOffset)(BX), SI
	VPEXPANDB.Z (R8)(SI*1), K2, Z16
	VPEXPANDB   Z17, K1, Z16
	KORQ        K1, K2, K1
	VMOVDQU8    Z16, K1, (DI)
	ADDQ        (segment_scattered+scatteredDecoder_extent)(BX), DI
	JMP         next

// func concatenateTrimmedVector(text, arena *byte, cells []cell, trimmedLength int)
TEXT ·concatenateTrimmedVector(SB), NOSPLIT, $0-48
	MOVQ text+0(FP), DI
	MOVQ arena+8(FP), R8
	MOVQ cells_base+16(FP), BX
	MOVQ cells_len+24(FP), R9
	MOVQ trimmedLength+40(FP), R10

row:
	DECQ R9
	JS   done
	MOVQ cell_number(BX), CX
	SUBQ R10, CX
	MOVQ cell_start(BX), SI
	ADDQ R8, SI
	COPY(copyRow)
	ADDQ $cell__size, BX
	JMP  row

done:
	RET

// func concatenateSelectedVector(text, arena *byte, cells []cell, positions positionMask)
TEXT ·concatenateSelectedVector(SB), NOSPLIT, $0-48
	MOVQ    text+0(FP), DI
	MOVQ    arena+8(FP), R8
	MOVQ    cells_base+16(FP), BX
	MOVQ    cells_len+24(FP), R9
	MOVQ    positions+40(FP), CX
	KMOVQ   CX, K2
	POPCNTQ CX, CX
	MASK(CX, K1)

row:
	DECQ          R9
	JS            done
	MOVQ          cell_start(BX), SI
	VMOVDQU8.Z    (R8)(SI*1), K2, Z16
	VPCOMPRESSB.Z Z16, K2, Z16
	VMOVDQU8      Z16, K1, (DI)
	ADDQ          CX, DI
	ADDQ          $cell__size, BX
	JMP           row

done:
	RET

// GATHER moves the upper half of each group of codes in Z16 next to the lower half, like one step of
// lanes.gather.
#define GATHER(lowerHalves, shifts) \
	VPANDNQ Z16, lowerHalves, Z17; \
	VPANDQ  Z16, lowerHalves, Z16; \
	VPSRLVQ shifts, Z17, Z17;      \
	VPORQ   Z17, Z16, Z16

// func packSymbolsVector(data *byte, text []byte, a *alphabet)
TEXT ·packSymbolsVector(SB), NOSPLIT, $0-40
	MOVQ         data+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), CX
	MOVQ         a+32(FP), BX
	MOVQ         alphabet_width(BX), R12
	VPBROADCASTQ alphabet_lowest(BX), Z19
	IMUL3Q       $vectorLanes__size, R12, R13
	LEAQ         ·vectorLanesByWidth(SB), AX
	VMOVDQU8     vectorLanes_gatherIndexes(AX)(R13*1), Z20
	MOVL         $8, AX
	SUBQ         R12, AX
	VPBROADCASTQ AX, Z21
	VPADDQ       Z21, Z21, Z22
	VPADDQ       Z22, Z22, Z23
	MOVQ         $0x00ff00ff00ff00ff, AX
	VPBROADCASTQ AX, Z24
	MOVQ         $0x0000ffff0000ffff, AX
	VPBROADCASTQ AX, Z25
	MOVL         $0xffffffff, AX
	VPBROADCASTQ AX, Z26

pack:
	MASK(CX, K1)
	IMULQ      R12, AX
	ADDQ       $7, AX
	SHRL       $3, AX
	MOVQ       $-1, DX
	BZHIQ      AX, DX, DX
	KMOVQ      DX, K2
	VMOVDQU8.Z (SI), K1, Z16
	VPSUBB.Z   Z19, Z16, K1, Z16
	LEAQ       alphabet_gaps(BX), AX
	MOVQ       alphabet_gapCount(BX), DX

subtractGap:
	DECQ   DX
	JS     store
	FIND_CODES_ABOVE_GAP
	VPSUBB Z18, Z16, K3, Z16
	ADDQ   $gap__size, AX
	JMP    subtractGap

store:
	GATHER(Z24, Z21)
	GATHER(Z25, Z22)
	GATHER(Z26, Z23)
	VPERMB   Z16, Z20, Z16
	VMOVDQU8 Z16, K2, (DI)
	LEAQ     (DI)(R12*8), DI
	ADDQ     $64, SI
	SUBQ     $64, CX
	JG       pack
	RET

#define SYMBOLS fixedEncoder_symbols

// func countConformingRowsVector(e *fixedEncoder, arena *byte, firstStart int, cells []cell) int
TEXT ·countConformingRowsVector(SB), NOSPLIT, $0-56
	MOVQ     e+0(FP), BX
	MOVQ     arena+8(FP), R8
	MOVQ     firstStart+16(FP), R9
	MOVQ     cells_len+32(FP), R10                            // the result, which each chunk may lower
	MOVQ     fixedEncoder_length(BX), CX
	MOVQ     fixedEncoder_isVarying(BX), R11
	VMOVDQU8 (SYMBOLS+alphabetLearner_isSeen)(BX), Z20
	VMOVDQU8 (SYMBOLS+alphabetLearner_isSeen+64)(BX), Z21

chunk:
	// K1 is the positions of the chunk, K2 the constant ones, and K3 those whose symbols matter.
	MASK(CX, K1)
	VMOVDQU8.Z (R8)(R9*1), K1, Z22
	VMOVDQU8.Z (R11), K1, Z16
	VPTESTMB   Z16, Z16, K3
	KANDNQ     K1, K3, K2
	CMPB       (SYMBOLS+alphabetLearner_isBinary)(BX), $0
	JEQ        rows
	KXORQ      K3, K3, K3

rows:
	MOVQ cells_base+24(FP), SI
	XORL DI, DI

row:
	CMPQ       DI, R10
	JGE        nextChunk
	MOVQ       cell_start(SI), AX
	VMOVDQU8.Z (R8)(AX*1), K1, Z16
	VPCMPB     $4, Z22, Z16, K2, K4 // differs at a constant position
	VPMOVB2M   Z16, K5              // is not ASCII
	VPERMI2B   Z21, Z20, Z16
	VPTESTNMB  Z16, Z16, K6         // is not in isSeen
	KORQ       K5, K6, K5
	KANDQ      K3, K5, K5
	KORTESTQ   K4, K5
	JNZ        nextChunk
	ADDQ       $cell__size, SI
	INCQ       DI
	JMP        row

nextChunk:
	MOVQ DI, R10
	ADDQ $64, R8
	ADDQ $64, R11
	SUBQ $64, CX
	JG   chunk
	MOVQ R10, ret+48(FP)
	RET
