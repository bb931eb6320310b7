// Tenants can make SQLite recurse without end: a chain of views, a long JSON path, a full-text
// query. It limits the cases that it knows of. An overflow would end the process, so there
// is a general defence too, in two halves.
//
// Recursion that builds something must allocate, and the allocator refuses once the stack is deep.
// Recursion over what has been built is bounded by the memory limit, and stacks are large enough
// for that. Their pages cost nothing until they are used.

#define _GNU_SOURCE
#include <pthread.h>

#include "bridge.h"

#define STACK_SIZE (256 << 20)

#ifdef __GLIBC__
// This runs before Go starts any thread.
__attribute__((constructor)) static void enlarge_stacks(void) {
	pthread_attr_t attr;
	pthread_attr_init(&attr);
	pthread_attr_setstacksize(&attr, STACK_SIZE);
	pthread_setattr_default_np(&attr);
	pthread_attr_destroy(&attr);
}
#endif
