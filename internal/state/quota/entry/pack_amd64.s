#include "textflag.h"

// func packPairsBy(sizes *[256]uint8, dst, pairs []byte) (at int)
TEXT ·packPairsBy(SB), NOSPLIT, $0-64
	MOVQ sizes+0(FP), R9
	MOVQ dst_base+8(FP), DI
	MOVQ pairs_base+32(FP), SI
	MOVQ pairs_len+40(FP), R8
	PXOR X0, X0
	ADDQ SI, R8
	CMPQ SI, R8
	JCC  done

pair:
	MOVOU    (SI), X1
	MOVQ     X1, 1(DI)
	MOVQ     8(SI), DX
	PCMPEQB  X0, X1
	PMOVMSKB X1, BX
	MOVBLZX  BL, AX
	SHRL     $8, BX
	MOVBLZX  (R9)(AX*1), AX      // the bytes of the first word
	MOVBLZX  (R9)(BX*1), BX      // and of the second
	MOVQ     DX, 1(DI)(AX*1)
	LEAL     1(AX)(BX*1), CX
	SHLL     $4, BX
	ORL      AX, BX
	MOVB     BX, (DI)
	ADDQ     CX, DI
	ADDQ     $16, SI
	CMPQ     SI, R8
	JCS      pair

done:
	SUBQ dst_base+8(FP), DI
	MOVQ DI, at+56(FP)
	RET
