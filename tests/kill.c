// Preloaded into a command. It kills it just before its $KILL_AT-th sync, rename or deletion.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void step(void) {
    static int steps;
    if (++steps == atoi(getenv("KILL_AT"))) raise(SIGKILL);
}

int fsync(int fd) { return step(), syscall(SYS_fsync, fd); }

int fdatasync(int fd) { return fsync(fd); }

int rename(const char *from, const char *to) {
    return step(), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}

int unlink(const char *path) { return step(), syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
