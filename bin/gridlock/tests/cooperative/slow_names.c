/* Preloaded into a server. Every name takes five seconds to look up, and the server aborts if it has more look-ups
 * under way than its peers have ports. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int under_way;

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (++under_way > 7 * 3) abort();
    sleep(5);
    --under_way;
    return real("127.0.0.1", port, hints, found);
}
