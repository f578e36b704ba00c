#include "go_asm.h"
#include "textflag.h"

// SipHash-2-4, with one input in each of four lanes. Y0 to Y3 are the four words of the state.

DATA turn16<>+0(SB)/8, $0x0504030201000706
DATA turn16<>+8(SB)/8, $0x0d0c0b0a09080f0e
GLOBL turn16<>(SB), RODATA|NOPTR, $16

#define TURN(by, word) VPSLLQ $by, word, Y5; VPSRLQ $(64-by), word, word; VPOR Y5, word, word

#define ROUND \
	VPADDQ Y1, Y0, Y0; TURN(13, Y1); VPXOR Y0, Y1, Y1; VPSHUFD $0xb1, Y0, Y0; \
	VPADDQ Y3, Y2, Y2; VPSHUFB Y6, Y3, Y3; VPXOR Y2, Y3, Y3; \
	VPADDQ Y3, Y0, Y0; TURN(21, Y3); VPXOR Y0, Y3, Y3; \
	VPADDQ Y1, Y2, Y2; TURN(17, Y1); VPXOR Y2, Y1, Y1; VPSHUFD $0xb1, Y2, Y2

#define SPREAD(number, half, whole) MOVQ number, AX; VMOVQ AX, half; VPBROADCASTQ half, whole

// READ puts a word of each input in Y4, from four offsets.
#define READ(a, b, c, d) \
	VMOVQ (R8)(a*1), X4; VPINSRQ $1, (R9)(b*1), X4, X4; VMOVQ (R10)(c*1), X5; VPINSRQ $1, (R11)(d*1), X5, X5; VINSERTI128 $1, X5, Y4, Y4

#define MIX_IN VPXOR Y4, Y3, Y3; ROUND; ROUND; VPXOR Y4, Y0, Y0

// WITHIN is the offset SI, or that of an input's last eight bytes if that is less.
#define WITHIN(lane, to) MOVQ (Lanes_sizes+8*lane)(DI), to; SUBQ $8, to; CMPQ SI, to; CMOVQLT SI, to

TEXT ·hashFour(SB), NOSPLIT, $0-32
	MOVQ inputs+0(FP), DI
	MOVQ first+8(FP), AX
	LEAQ (DI)(AX*8), DI
	MOVQ whole+16(FP), BX
	MOVQ words+24(FP), CX
	SHLQ $3, BX
	SHLQ $3, CX
	MOVQ (Lanes_starts+0)(DI), R8
	MOVQ (Lanes_starts+8)(DI), R9
	MOVQ (Lanes_starts+16)(DI), R10
	MOVQ (Lanes_starts+24)(DI), R11

	SPREAD($0x736f6d6570736575, X0, Y0)
	SPREAD($0x646f72616e646f6d, X1, Y1)
	SPREAD($0x6c7967656e657261, X2, Y2)
	SPREAD($0x7465646279746573, X3, Y3)
	VPXOR          Lanes_low(DI), Y0, Y0
	VPXOR          Lanes_high(DI), Y1, Y1
	VPXOR          Lanes_low(DI), Y2, Y2
	VPXOR          Lanes_high(DI), Y3, Y3
	VBROADCASTI128 turn16<>(SB), Y6
	XORQ           SI, SI              // the bytes that have been read

whole:
	READ(SI, SI, SI, SI)
	MIX_IN
	ADDQ $8, SI
	CMPQ SI, BX
	JNE  whole

	// Y7 has by how many bits the next word passes the end of each input. It is the last if that is from 8 to 64.
	LEAQ    8(SI), DX
	SPREAD(DX, X7, Y7)
	VMOVDQU Lanes_sizes(DI), Y8
	VPSUBQ  Y8, Y7, Y7
	VPSLLQ  $3, Y7, Y7
	VPSLLQ  $56, Y8, Y8 // what the last word ends in
	SPREAD($64, X9, Y9)
	VPXOR   Y14, Y14, Y14

ragged:
	WITHIN(0, AX)
	WITHIN(1, BX)
	WITHIN(2, DX)
	WITHIN(3, R12)
	READ(AX, BX, DX, R12)
	VPCMPGTQ Y14, Y7, Y15
	VPAND    Y15, Y7, Y5
	VPSRLVQ  Y5, Y4, Y4
	VPAND    Y15, Y8, Y5
	VPOR     Y5, Y4, Y4
	MIX_IN

	// Y10 to Y13 keep the states of the inputs that had ended.
	VPCMPGTQ  Y9, Y7, Y15
	VBLENDVPD Y15, Y10, Y0, Y10
	VBLENDVPD Y15, Y11, Y1, Y11
	VBLENDVPD Y15, Y12, Y2, Y12
	VBLENDVPD Y15, Y13, Y3, Y13
	VPADDQ    Y9, Y7, Y7
	ADDQ      $8, SI
	CMPQ      SI, CX
	JNE       ragged

	SPREAD($0xff, X2, Y2)
	VMOVDQA Y10, Y0
	VMOVDQA Y11, Y1
	VPXOR   Y12, Y2, Y2
	VMOVDQA Y13, Y3
	ROUND
	ROUND
	ROUND
	ROUND
	VPXOR   Y1, Y0, Y0
	VPXOR   Y3, Y2, Y2
	VPXOR   Y2, Y0, Y0
	VMOVDQU Y0, Lanes_sums(DI)
	VZEROUPPER
	RET
