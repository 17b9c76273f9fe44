package malloc

/*
#include <malloc.h>

#ifdef __GLIBC__
// This runs before Go starts any thread. A thread keeps its arena for good, so an init function would be too late.
__attribute__((constructor)) static void confine_malloc(void) {
	// All threads share one arena. Rows are not read through Pebble, so they seldom contend for it.
	mallopt(M_ARENA_MAX, 1);
	// A memtable gets a mapping of its own, which goes back to the kernel when it is freed. This is glibc's
	// initial threshold; unless it is set, glibc raises it to the size of the largest block that has been freed.
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
}
#endif
*/
import "C"
