// Preloaded into a node. It appends each sync and each pwrite to the file $SYNCS_LOG, and fails one
// sync of records whenever the file $SYNCS_FAIL exists.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void name(int fd, char path[4096]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 4095);
    path[length < 0 ? 0 : length] = 0;
}

static void note(const char *call, const char *path, long from, long to) {
    int log = open(getenv("SYNCS_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    dprintf(log, "%s %ld %ld %s\n", call, from, to, path);
    close(log);
}

int fsync(int fd) {
    char path[4096];
    name(fd, path);
    int fails = strstr(path, ".records") && unlink(getenv("SYNCS_FAIL")) == 0;
    note(fails ? "failed" : "sync", path, 0, 0);
    errno = EIO;
    return fails ? -1 : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    char path[4096];
    name(fd, path);
    note("write", path, at, at + count);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
