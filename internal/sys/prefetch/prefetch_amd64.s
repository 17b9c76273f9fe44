#include "textflag.h"

TEXT ·forReading(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, CX
	JCS  next
	RET

TEXT ·forWriting(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX
	CMPQ AX, CX
	JCS  next
	RET

TEXT ·pointees(SB), NOSPLIT, $0-16
	MOVQ words+0(FP), BX
	MOVQ bytes+8(FP), CX

next:
	SUBQ $8, CX
	JCS  done
	MOVQ (BX)(CX*1), AX
	CMPQ AX, $4096
	JCS  next
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08             // PREFETCHW (AX)
	BYTE $0x0f; BYTE $0x0d; BYTE $0x48; BYTE $0x40 // PREFETCHW 64(AX)
	JMP  next

done:
	RET

TEXT ·whereabouts(SB), NOSPLIT, $0-32
	MOVQ (TLS), AX
	MOVQ 0(AX), BX
	MOVQ 8(AX), CX
	MOVQ AX, descriptor+0(FP)
	MOVQ BX, low+8(FP)
	MOVQ SP, pointer+16(FP)
	MOVQ CX, high+24(FP)
	RET
