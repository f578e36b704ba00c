#include "textflag.h"

// func fourCRCs(first *byte, bytes int) uint32
TEXT ·fourCRCs(SB), NOSPLIT, $0-20
	MOVQ first+0(FP), SI
	MOVQ bytes+8(FP), AX
	LEAQ -32(SI)(AX*1), DI // the last step, which may overlap the one before
	MOVL $0x9e3779b9, BX
	MOVL $0x85ebca6b, CX
	MOVL $0xc2b2ae35, DX
	CMPQ SI, DI
	JCC  last

step:
	CRC32Q (SI), AX
	CRC32Q 8(SI), BX
	CRC32Q 16(SI), CX
	CRC32Q 24(SI), DX
	ADDQ   $32, SI
	CMPQ   SI, DI
	JCS    step

last:
	CRC32Q (DI), AX
	CRC32Q 8(DI), BX
	CRC32Q 16(DI), CX
	CRC32Q 24(DI), DX

	// Each sum has a multiplier of its own, or the same bit could fail in two words and cancel.
	IMUL3L $0x27d4eb2f, BX, BX
	IMUL3L $0x165667b1, CX, CX
	IMUL3L $0x61c88647, DX, DX
	ADDL   BX, AX
	ADDL   DX, CX
	ADDL   CX, AX
	MOVL   AX, ret+16(FP)
	RET
