#include "go_asm.h"
#include "textflag.h"

// SipHash-2-4, with one input in each of eight lanes. Z0 to Z3 are the four words of the state.

// ROUND changes only the lanes that K1 has.
#define ROUND \
	VPADDQ Z1, Z0, K1, Z0; VPROLQ $13, Z1, K1, Z1; VPXORQ Z0, Z1, K1, Z1; VPROLQ $32, Z0, K1, Z0; \
	VPADDQ Z3, Z2, K1, Z2; VPROLQ $16, Z3, K1, Z3; VPXORQ Z2, Z3, K1, Z3; \
	VPADDQ Z3, Z0, K1, Z0; VPROLQ $21, Z3, K1, Z3; VPXORQ Z0, Z3, K1, Z3; \
	VPADDQ Z1, Z2, K1, Z2; VPROLQ $17, Z1, K1, Z1; VPXORQ Z2, Z1, K1, Z1; VPROLQ $32, Z2, K1, Z2

#define START(constant, key, state) \
	MOVQ constant, AX; VPBROADCASTQ AX, state; VPXORQ key(DI), state, state

// ROW reads the next 64 bytes of one input, with zeros beyond its end. A mask keeps it from touching any other memory.
#define ROW(lane, to) \
	MOVQ (Lanes_starts+8*lane)(DI), AX; KMOVQ (8*lane)(SP), K2; VMOVDQU8.Z (AX)(R8*1), K2, to

// COLUMNS stores every other word of the eight rows, given those words of each two rows in turn.
#define COLUMNS(a, b, c, d, first) \
	VSHUFI64X2 $0x88, b, a, Z10; VSHUFI64X2 $0xdd, b, a, Z11; VSHUFI64X2 $0x88, d, c, Z12; VSHUFI64X2 $0xdd, d, c, Z13; \
	VSHUFI64X2 $0x88, Z12, Z10, a; VSHUFI64X2 $0x88, Z13, Z11, b; VSHUFI64X2 $0xdd, Z12, Z10, c; VSHUFI64X2 $0xdd, Z13, Z11, d; \
	VMOVDQU64 a, (64*first)(R9); VMOVDQU64 b, (64*first+128)(R9); VMOVDQU64 c, (64*first+256)(R9); VMOVDQU64 d, (64*first+384)(R9)

// The frame has the eight masks, and then eight columns at an aligned address.
TEXT ·hashLanes(SB), $640-16
	MOVQ inputs+0(FP), DI
	MOVQ words+8(FP), CX
	START($0x736f6d6570736575, Lanes_low, Z0)
	START($0x646f72616e646f6d, Lanes_high, Z1)
	START($0x6c7967656e657261, Lanes_low, Z2)
	START($0x7465646279746573, Lanes_high, Z3)

	VMOVDQU64    Lanes_sizes(DI), Z4 // the bytes that are left to read
	VPSRLQ       $3, Z4, Z5          // the words that are left before the last
	VPSLLQ       $56, Z4, Z6         // what the last one ends in
	VPXORQ       Z7, Z7, Z7
	MOVQ         $1, AX
	VPBROADCASTQ AX, Z8
	XORQ         R8, R8              // the bytes that have been read

block:
	VPMAXSQ   Z7, Z4, Z9
	VPSLLVQ   Z9, Z8, Z9
	VPSUBQ    Z8, Z9, Z9
	VMOVDQU64 Z9, (SP)
	ROW(0, Z16); ROW(1, Z17); ROW(2, Z18); ROW(3, Z19); ROW(4, Z20); ROW(5, Z21); ROW(6, Z22); ROW(7, Z23)
	VPSLLQ    $6, Z8, Z9
	VPSUBQ    Z9, Z4, Z4
	ADDQ      $64, R8

	LEAQ 127(SP), R9
	ANDQ $~63, R9
	VPUNPCKLQDQ Z17, Z16, Z24; VPUNPCKLQDQ Z19, Z18, Z25; VPUNPCKLQDQ Z21, Z20, Z26; VPUNPCKLQDQ Z23, Z22, Z27
	VPUNPCKHQDQ Z17, Z16, Z28; VPUNPCKHQDQ Z19, Z18, Z29; VPUNPCKHQDQ Z21, Z20, Z30; VPUNPCKHQDQ Z23, Z22, Z31
	COLUMNS(Z24, Z25, Z26, Z27, 0)
	COLUMNS(Z28, Z29, Z30, Z31, 1)
	LEAQ 512(R9), R10

word:
	VPCMPQ    $5, Z7, Z5, K1 // the lanes that have this word
	VPCMPEQQ  Z7, Z5, K2     // and those that end with it
	VPSUBQ    Z8, Z5, Z5
	VMOVDQU64 (R9), Z9
	VPORQ     Z6, Z9, K2, Z9
	VPXORQ    Z9, Z3, Z3
	ROUND
	ROUND
	VPXORQ    Z9, Z0, Z0
	DECQ      CX
	JZ        finish
	ADDQ      $64, R9
	CMPQ      R9, R10
	JNE       word
	JMP       block

finish:
	KXNORW       K1, K1, K1
	MOVQ         $0xff, AX
	VPBROADCASTQ AX, Z9
	VPXORQ       Z9, Z2, Z2
	ROUND
	ROUND
	ROUND
	ROUND
	VPXORQ       Z1, Z0, Z0
	VPXORQ       Z3, Z2, Z2
	VPXORQ       Z2, Z0, Z0
	VMOVDQU64    Z0, Lanes_sums(DI)
	VZEROUPPER
	RET
