// Preloaded into a server, this keeps a copy of what a disk would be sure to hold after a power cut.
//
// It promises no more than POSIX does. Syncing a file saves its bytes and not its name, and syncing a
// directory saves its names and not their files. So the copy is by inode: $SYNCED/<inode> holds a file's
// bytes, or a directory's lines "<d or f> <inode> <name>". $SYNCED/root names the inode of $DISK.
//
// Only syncs are intercepted, so it does not matter how a library writes, renames or removes. A sync that
// bypassed libc would count as none, which can fail a test but never pass one.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

// A sync takes this long to have any effect, so that a reply which does not wait for it can overtake it.
#define LATENCY_US 2000

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int synced;

static long must(long result, const char *what) {
    if (result < 0) {
        fprintf(stderr, "record_syncs failed: %s: %s\n", what, strerror(errno));
        abort();
    }
    return result;
}

// A descriptor of our own, since the caller's may be write-only and has a position.
static int reopen(int fd, int flags) {
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    return must(open(path, flags | O_CLOEXEC), "reopen");
}

struct inode {
    char name[24];
    struct stat stat;
};

// An inode's copy starts empty. The inode is held open for good, so that its number is never reused.
static struct inode track(int fd) {
    struct inode inode;
    must(fstat(fd, &inode.stat), "fstat");
    snprintf(inode.name, sizeof inode.name, "%ju", (uintmax_t)inode.stat.st_ino);
    if (faccessat(synced, inode.name, F_OK, 0) != 0) {
        close(must(openat(synced, inode.name, O_CREAT | O_WRONLY | O_CLOEXEC, 0600), "create"));
        reopen(fd, O_PATH);
    }
    return inode;
}

static void copy_range(int from, int to, off_t start, off_t end) {
    static char buffer[1 << 16];
    while (start < end) {
        size_t wanted = end - start < (off_t)sizeof buffer ? (size_t)(end - start) : sizeof buffer;
        ssize_t count = must(pread(from, buffer, wanted, start), "read");
        if (count == 0) return;
        start += must(pwrite(to, buffer, count, start), "write");
    }
}

// Holes are skipped: a journal of fjall's is 64 MiB of them.
static void copy_file(int fd, int to, off_t length) {
    int from = reopen(fd, O_RDONLY);
    for (off_t start = 0, end; (start = lseek(from, start, SEEK_DATA)) >= 0; start = end) {
        if ((end = lseek(from, start, SEEK_HOLE)) < 0) break;
        copy_range(from, to, start, end);
    }
    must(ftruncate(to, length), "truncate");
    close(from);
}

static void record(int fd, int recursively);

static void copy_directory(int fd, int to, int recursively) {
    DIR *directory = fdopendir(reopen(fd, O_RDONLY));
    for (struct dirent *entry; (entry = readdir(directory));) {
        if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
        int child = openat(fd, entry->d_name, O_PATH | O_CLOEXEC);
        if (child < 0 && errno == ENOENT) continue;
        struct inode inode = track(must(child, entry->d_name));
        must(dprintf(to, "%c %s %s\n", S_ISDIR(inode.stat.st_mode) ? 'd' : 'f', inode.name, entry->d_name), "list");
        if (recursively) record(child, 1);
        close(child);
    }
    closedir(directory);
}

// The copy is replaced by a rename, so the process may be killed at any moment.
static void record(int fd, int recursively) {
    struct inode inode = track(fd);
    char draft[32];
    snprintf(draft, sizeof draft, "%s.draft", inode.name);
    int to = must(openat(synced, draft, O_CREAT | O_TRUNC | O_WRONLY | O_CLOEXEC, 0600), "draft");
    if (S_ISDIR(inode.stat.st_mode)) {
        copy_directory(fd, to, recursively);
    } else {
        copy_file(fd, to, inode.stat.st_size);
    }
    close(to);
    // Renaming over a file makes ext4 flush it, which we have no need of. Exchanging them does not.
    if (renameat2(synced, draft, synced, inode.name, RENAME_EXCHANGE) == 0) {
        unlinkat(synced, draft, 0);
    } else {
        must(renameat(synced, draft, synced, inode.name), "rename");
    }
}

static void begin_sync(void) {
    usleep(LATENCY_US);
    pthread_mutex_lock(&lock);
}

static int end_sync(void) {
    return pthread_mutex_unlock(&lock);
}

int fsync(int fd) {
    begin_sync();
    record(fd, 0);
    return end_sync();
}

int fdatasync(int fd) {
    return fsync(fd);
}

int syncfs(int fd) {
    (void)fd;
    begin_sync();
    int disk = must(open(getenv("DISK"), O_PATH | O_CLOEXEC), "$DISK");
    record(disk, 1);
    if (symlinkat(track(disk).name, synced, "root") != 0 && errno != EEXIST) must(-1, "root");
    close(disk);
    return end_sync();
}

// With RWF_DSYNC it syncs the bytes that it writes, and no others.
ssize_t pwritev2(int fd, const struct iovec *parts, int count, off_t offset, int flags) {
    ssize_t (*real)(int, const struct iovec *, int, off_t, int) = dlsym(RTLD_NEXT, "pwritev2");
    ssize_t written = real(fd, parts, count, offset, flags & ~(RWF_DSYNC | RWF_SYNC));
    if (written > 0 && (flags & (RWF_DSYNC | RWF_SYNC))) {
        begin_sync();
        int from = reopen(fd, O_RDONLY);
        int to = must(openat(synced, track(fd).name, O_WRONLY | O_CLOEXEC), "copy");
        copy_range(from, to, offset, offset + written);
        close(from);
        close(to);
        end_sync();
    }
    return written;
}

// What is there when the process starts is on the disk.
__attribute__((constructor)) static void start(void) {
    must(mkdir(getenv("SYNCED"), 0700), "make $SYNCED");
    synced = must(open(getenv("SYNCED"), O_PATH | O_CLOEXEC), "$SYNCED");
    syncfs(-1);
}
