#include "textflag.h"

TEXT ·forReading(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD bytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

TEXT ·forWriting(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD bytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

TEXT ·pointees(SB), NOSPLIT, $0-16
	MOVD words+0(FP), R0
	MOVD bytes+8(FP), R1

next:
	SUBS $8, R1
	BLO  done
	MOVD (R0)(R1), R2
	CMP  $4096, R2
	BLO  next
	PRFM (R2), PSTL1KEEP
	PRFM 64(R2), PSTL1KEEP
	B    next

done:
	RET

TEXT ·whereabouts(SB), NOSPLIT, $0-32
	MOVD 0(g), R0
	MOVD RSP, R1
	MOVD 8(g), R2
	MOVD g, descriptor+0(FP)
	MOVD R0, low+8(FP)
	MOVD R1, pointer+16(FP)
	MOVD R2, high+24(FP)
	RET
