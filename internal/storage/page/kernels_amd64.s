#include "go_asm.h"
#include "textflag.h"

// AVX2 and BMI2 versions of the functions in kernels.go. They read a page in words, because only one
// spare word follows its data. The package's own buffers have a spare vector.

// COPY copies CX bytes, and the rest of their last word, from SI to DI, and advances DI. It overwrites AX and DX.
#define COPY(loop) \
	XORL DX, DX;         \
loop:                    \
	MOVQ (SI)(DX*1), AX; \
	MOVQ AX, (DI)(DX*1); \
	ADDQ $8, DX;         \
	CMPQ DX, CX;         \
	JLT  loop;           \
	ADDQ CX, DI

// SPREAD sets the lowest bit of each byte of bytes to one of the eight lowest bits of positions.
#define SPREAD(positions, bytes) \
	MOVQ  $const_lowBits, bytes; \
	PDEPQ bytes, positions, bytes

#define ALPHABET segment_symbols

// TRANSLATE sets X1 to the symbols of the codes in X0, for the segment at BX. It overwrites AX, DX, X2 and X3.
#define TRANSLATE(loop, done) \
	VMOVDDUP     (ALPHABET+alphabet_lowest)(BX), X1;   \
	VPADDB       X0, X1, X1;                           \
	LEAQ         (ALPHABET+alphabet_gaps)(BX), AX;     \
	MOVQ         (ALPHABET+alphabet_gapCount)(BX), DX; \
	TESTQ        DX, DX;                               \
	JZ           done;                                 \
loop:                                                  \
	VMOVDDUP     gap_codeBias(AX), X2;                 \
	VPADDB       X0, X2, X2;                           \
	VPBROADCASTB gap_length(AX), X3;                   \
	VPADDB       X1, X3, X3;                           \
	VPBLENDVB    X2, X3, X1, X1;                       \
	ADDQ         $gap__size, AX;                       \
	DECQ         DX;                                   \
	JNZ          loop;                                 \
done:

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
	COPY(copyLiteral)
	CMPB segment_kind(BX), $const_kindFixed
	JEQ  symbols
	CMPB segment_kind(BX), $const_kindNumber
	JEQ  number
	CMPB segment_kind(BX), $const_kindScattered
	JEQ  symbols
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

symbols:
	MOVQ  (segment_fixed+fixedDecoder_rowBits)(BX), R11
	IMULQ R9, R11
	ADDQ  (segment_fixed+fixedDecoder_bitOffset)(BX), R11
	MOVQ  (ALPHABET+alphabet_width)(BX), R12
	CMPB  segment_kind(BX), $const_kindScattered
	JEQ   scattered
	MOVQ  R11, SI
	SHRQ  $3, SI
	ADDQ  R8, SI
	MOVQ  (segment_fixed+fixedDecoder_length)(BX), CX
	CMPQ  R12, $const_binaryWidth
	JNE   ascii
	COPY(copyBinary)
	JMP   next

ascii:
	ANDL  $7, R11            // the bit offset of the first code at SI
	MOVQ  $const_lowBits, AX
	SHLXQ R12, AX, R14
	SUBQ  AX, R14            // the bits of a code in each byte

unpack:
	// If the second word has no symbol, it repeats the first, which is within the page.
	XORL    DX, DX
	CMPQ    CX, $const_wordBytes
	CMOVQGT R12, DX
	SHRXQ   R11, (SI), AX
	SHRXQ   R11, (SI)(DX*1), DX
	PDEPQ   R14, AX, AX
	PDEPQ   R14, DX, DX
	VMOVQ   AX, X0
	VPINSRQ $1, DX, X0, X0
	TRANSLATE(addFixedGap, storeFixed)
	VMOVDQU X1, (DI)
	LEAQ    (SI)(R12*2), SI
	ADDQ    $16, DI
	SUBQ    $16, CX
	JG      unpack
	ADDQ    CX, DI
	JMP     next

scattered:
	MOVQ (segment_scattered+scatteredDecoder_isVarying)(BX), R13
	MOVQ (segment_scattered+scatteredDecoder_constantsOffset)(BX), SI
	MOVQ (segment_scattered+scatteredDecoder_extent)(BX), CX
	ADDQ DI, CX

scatter:
	// R11 is the bit offset of the next code, and SI the offset of the next constant.
	SPREAD(R13, R14)
	MOVQ    R11, DX
	SHRQ    $3, DX
	MOVL    R11, AX
	ANDL    $7, AX
	SHRXQ   AX, (R8)(DX*1), AX
	SHLXQ   R12, R14, DX
	SUBQ    R14, DX
	PDEPQ   DX, AX, AX
	POPCNTQ DX, DX
	ADDQ    DX, R11
	VMOVQ   AX, X0
	TRANSLATE(addScatteredGap, storeScattered)
	VMOVQ   X1, AX
	IMUL3Q  $255, R14, R14
	ANDQ    R14, AX
	NOTQ    R14
	MOVQ    (R8)(SI*1), DX
	PDEPQ   R14, DX, DX
	ORQ     DX, AX
	MOVQ    AX, (DI)
	POPCNTQ R14, R14
	SHRQ    $3, R14
	ADDQ    R14, SI
	ADDQ    $8, DI
	SHRQ    $8, R13
	JNZ     scatter
	MOVQ    CX, DI
	JMP     next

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
	MOVQ text+0(FP), DI
	MOVQ arena+8(FP), R8
	MOVQ cells_base+16(FP), BX
	MOVQ cells_len+24(FP), R9

row:
	DECQ R9
	JS   done
	MOVQ positions+40(FP), CX
	MOVQ cell_start(BX), SI

word:
	SPREAD(CX, DX)
	IMUL3Q  $255, DX, R10
	MOVQ    (R8)(SI*1), AX
	PEXTQ   R10, AX, AX
	MOVQ    AX, (DI)
	POPCNTQ DX, DX
	ADDQ    DX, DI
	ADDQ    $8, SI
	SHRQ    $8, CX
	JNZ     word
	ADDQ    $cell__size, BX
	JMP     row

done:
	RET

// func packSymbolsVector(data *byte, text []byte, a *alphabet)
TEXT ·packSymbolsVector(SB), NOSPLIT, $32-40
	MOVQ         data+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), CX
	MOVQ         a+32(FP), BX
	MOVQ         alphabet_width(BX), R12
	VPBROADCASTQ alphabet_lowest(BX), Y4
	MOVQ         $const_lowBits, AX
	SHLXQ        R12, AX, R13
	SUBQ         AX, R13                 // the bits of a code in each byte

vector:
	VMOVDQU (SI), Y0
	VPSUBB  Y4, Y0, Y0
	ADDQ    $const_vectorBytes, SI
	LEAQ    alphabet_gaps(BX), AX
	MOVQ    alphabet_gapCount(BX), DX

subtractGap:
	DECQ         DX
	JS           pack
	VPBROADCASTQ gap_codeBias(AX), Y2
	VPADDB       Y0, Y2, Y2
	VPBROADCASTB gap_length(AX), Y3
	VPSUBB       Y3, Y0, Y3
	VPBLENDVB    Y2, Y3, Y0, Y0
	ADDQ         $gap__size, AX
	JMP          subtractGap

pack:
	VMOVDQU Y0, (SP)
	XORL    DX, DX

word:
	MOVQ  (SP)(DX*1), AX
	PEXTQ R13, AX, AX
	CMPQ  CX, $const_wordBytes
	JLE   lastWord
	MOVQ  AX, (DI)
	ADDQ  R12, DI
	SUBQ  $8, CX
	ADDQ  $8, DX
	CMPQ  DX, $const_vectorBytes
	JLT   word
	JMP   vector

lastWord:
	IMULQ R12, CX
	BZHIQ CX, AX, AX
	MOVQ  AX, (DI)
	VZEROUPPER
	RET

#define SYMBOLS fixedEncoder_symbols

// func countConformingRowsVector(e *fixedEncoder, arena *byte, firstStart int, cells []cell) int
TEXT ·countConformingRowsVector(SB), NOSPLIT, $0-56
	MOVQ e+0(FP), BX
	MOVQ arena+8(FP), R8
	MOVQ firstStart+16(FP), R9
	MOVQ cells_len+32(FP), R10           // the result, which each chunk may lower
	MOVQ fixedEncoder_length(BX), CX
	MOVQ fixedEncoder_isVarying(BX), R11

	// The low half of a seen symbol selects a byte of Y4, in which its high half selects a set bit.
	VPXOR X4, X4, X4
	MOVL  $(const_asciiSymbols-16), AX

addSymbols:
	VPADDB       X4, X4, X4
	VPOR         (SYMBOLS+alphabetLearner_isSeen)(BX)(AX*1), X4, X4
	SUBQ         $16, AX
	JGE          addSymbols
	VINSERTI128  $1, X4, Y4, Y4
	MOVQ         $0x8040201008040201, AX
	VMOVQ        AX, X5
	VPBROADCASTQ X5, Y5
	MOVL         $7, AX
	VMOVQ        AX, X6
	VPBROADCASTB X6, Y6
	VPXOR        Y7, Y7, Y7

chunk:
	// R12 has the constant positions of the chunk, and R13 those whose symbols matter.
	VPCMPEQB  (R11), Y7, Y0
	VPMOVMSKB Y0, R12
	MOVL      R12, R13
	NOTL      R13
	MOVL      $const_vectorBytes, AX
	CMPQ      CX, AX
	CMOVQLT   CX, AX
	BZHIL     AX, R12, R12
	XORL      DI, DI
	CMPB      (SYMBOLS+alphabetLearner_isBinary)(BX), $0
	CMOVLNE   DI, R13
	VMOVDQU   (R8)(R9*1), Y3
	MOVQ      cells_base+24(FP), SI

row:
	CMPQ      DI, R10
	JGE       nextChunk
	MOVQ      cell_start(SI), AX
	VMOVDQU   (R8)(AX*1), Y0
	VPCMPEQB  Y3, Y0, Y1
	VPMOVMSKB Y1, AX
	ANDNL     R12, AX, AX     // differs at a constant position
	VPSHUFB   Y0, Y4, Y1      // 0 outside ASCII
	VPSRLW    $4, Y0, Y0
	VPAND     Y6, Y0, Y0
	VPSHUFB   Y0, Y5, Y0
	VPAND     Y1, Y0, Y0
	VPCMPEQB  Y7, Y0, Y0
	VPMOVMSKB Y0, DX
	ANDL      R13, DX         // is not in isSeen
	ORL       DX, AX
	JNZ       nextChunk
	ADDQ      $cell__size, SI
	INCQ      DI
	JMP       row

nextChunk:
	MOVQ DI, R10
	ADDQ $const_vectorBytes, R8
	ADDQ $const_vectorBytes, R11
	SUBQ $const_vectorBytes, CX
	JG   chunk
	MOVQ R10, ret+48(FP)
	VZEROUPPER
	RET
