/* Preloaded into every gridlock process of a long history, to shift its wall clock.
 *
 * CLOCK_FILE holds eight offsets in seconds: that of the true time, then each server's error.
 * CLOCK_SERVER is 1 to 7 in a server, and unset or empty in a client. Monotonic clocks are left alone. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real_gettime)(clockid_t, struct timespec *);
static const volatile int64_t *offsets;
static int server;

__attribute__((constructor)) static void map_offsets(void) {
    int file = open(getenv("CLOCK_FILE"), O_RDONLY);
    void *mapped = mmap(NULL, 8 * sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    server = getenv("CLOCK_SERVER") ? atoi(getenv("CLOCK_SERVER")) : 0;
    offsets = mapped;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_gettime) real_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real_gettime(clock, time);
    if (result == 0 && offsets && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += offsets[0] + (server ? offsets[server] : 0);
    return result;
}

/* The kernel dates files by the machine's clock. Those that a client syncs get the shifted time. */
int fsync(int file) {
    struct timespec times[2] = {{.tv_nsec = UTIME_OMIT}};
    if (!server && clock_gettime(CLOCK_REALTIME, &times[1]) == 0) futimens(file, times);
    return syscall(SYS_fsync, file);
}
